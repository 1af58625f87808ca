# WRONG-96: a decimal id from Parquet kept its scale

**Found by** a model tester who tried faults from public reports. BigQuery's `NUMERIC` gave the node `4711.000000000` beside `4711`.

**Cause.** Every string kept the trailing zeros, also an id.

**Fix.** In an id, an endpoint or a key, a decimal is its exact value in plain notation, without trailing fractional zeros. A `string` property keeps its scale.

**Options.** Refusing it, as the float `4711.0` is, would refuse BigQuery's ordinary output, although the value is exact. See [the design entry](../design/import-records.md) for graphs of 0.3.0.

**Cost.** As for [LOSS-91](LOSS-91-truncated-key.md).

**Test.** `test_generated_values_equal_those_of_pyarrow` and `test_key_is_its_exact_value` in `tests/peers/warehouse/test_parquet_conventions.py`.
