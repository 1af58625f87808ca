# WRONG-620: WRONG-580 remained for Parquet files with a value that 0.3.0 read differently

**Found by** a model tester of the fix of [WRONG-580](WRONG-580-older-command-repeated-first.md).

**Symptom.** 0.3.0 imported one file before a key column gained its property and one after. Both had microseconds in another key column. After the upgrade both commands were repeated, and the second stored its edge twice.

**Cause.** The run of 0.3.0 was looked up only by the fingerprint of the exact values, and that release had dropped the microseconds.

**Fix.** Before a recorded type replaces the schema's, the run is also looked up by the values that 0.3.0 read.

**Cost.** Such files are read once more.

**Test.** `step_parquet_key_column_with_two_types` in `tests/upgrade` fails without the fix.
