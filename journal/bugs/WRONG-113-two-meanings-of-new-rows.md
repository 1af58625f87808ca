# WRONG-113: `--new-rows` also chose exact ids

**Found by** a model tester of the fixes of `import`. A job that had the option for a graph of 0.2.1 stored 6 edges for 4, and new edges attached to the nodes `1` beside `1.000000000`. No release had the bug.

**Cause.** The fix of WRONG-96 reused the option, and every command had to repeat the choice.

**Fix.** The choice is `--legacy-ids` or `--exact-ids`, and a record keeps it for each label and edge type. A command that 0.3.0 ran records it too.

**Options.** A default of legacy ids on an upgraded graph would need no step, but would keep LOSS-91 for all its later edge types.

**Cost.** One stream for each label or type with such values, and one refused command after the upgrade.

**Test.** `step_parquet_decimal_ids` in `tests/upgrade/test_import_steps.py`; `test_edges_of_release_030_keep_their_ids` in `tests/peers/warehouse/test_parquet_conventions.py`.
