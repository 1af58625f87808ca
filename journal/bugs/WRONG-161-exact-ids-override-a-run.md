# WRONG-161: a command of 0.3.0 duplicated its nodes after `--exact-ids`

**Found by** a model tester of the fixes of `import`: 5 nodes for 3. No release had the bug.

**Cause.** The run of 0.3.0 was searched for only while the label had no recorded choice.

**Fix.** It is searched for under any choice. If it exists, exact ids are refused, except with `--new-ids`.

**Cost.** While a run has no records, files with a value that 0.3.0 read differently are validated once more. A mistaken choice is detected only by a repeated command.

**Test.** `step_choice_of_parquet_ids` in `tests/upgrade/test_import_steps.py`.
