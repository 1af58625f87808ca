# PROMISE-155: commands that 0.3.0 ran were refused

**Found by** a model tester of the fixes of `import`. Nothing was lost, and no release had the bug.

| Command | Cause | Fix |
| --- | --- | --- |
| A changed key beside a changed property | The search for the run of 0.3.0 restored only ids | It restores all values |
| A Parquet decimal key and a CSV with `7.50` | The spellings conflicted even under `--legacy-ids` | A decimal with its scale counts as text, and a command that has a run is not compared |
| One file with other columns as endpoints | A file's hash lacked them | It has them |
| A finished shard with a decimal key | A bulk load did not search for that run | See [CRASH-115](CRASH-115-bulk-load-of-the-last-release.md) |

**Cost.** A summed file that 0.3.0 has loaded keeps its values of then, because corrected ones would be another run.

**Test.** `step_identical_command_keeps_its_ids` in `tests/upgrade/test_import_steps.py`; `test_file_loads_with_other_endpoint_columns` in `tests/cluster/imports/test_import_records.py`.
