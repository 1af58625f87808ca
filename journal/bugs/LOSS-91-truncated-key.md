# LOSS-91: a Parquet timestamp in a key was cut to milliseconds

**Found by** a model tester who tried faults from public reports. Two payments 800 µs apart, in two commands, became one edge.

**Cause.** The bridge divided by the unit before the target was known.

**Fix.** The bridge also passes the nanoseconds. As text, a timestamp has the fewest of 3, 6 and 9 fractional digits that hold it, so its unit does not matter.
A key that is a `timestamp` property still counts to the millisecond, in CSV too: it is the stored value.

**Options.** The nanoseconds do not count toward a block's size. Otherwise blocks would end at other rows, the fingerprint would change, and a file that 0.3.0 has added to a sum would be added again. [The design entry](../design/import-records.md) says how edges of 0.3.0 keep their ids.

**Cost.** Such keys have other ids than in 0.3.0, so an edge type needs `--legacy-ids` or `--exact-ids` once in a graph that it has loaded.

**Test.** `test_key_is_its_exact_value`, `test_generated_values_equal_those_of_pyarrow` and `test_edges_of_release_030_keep_their_ids` in `tests/peers/warehouse/test_parquet_conventions.py`.
