# WRONG-98: an unchanged file was added to a `sum` again

**Found by** a model tester of the operator's tools. A total of 500 became 1,000 after an option had changed, or the directory had gained a file.

**Cause.** Earlier runs were found only by the fingerprint of all events of the command.

**Fix.** The cluster records each file's bytes, target and summed property. Another command with a recorded file is refused, unless `--run` has the number of the next load.

**Options.** See [the design entry](../design/import-records.md).

**Cost.** A third read of the file, and a stream for every 24 files and summed properties.

**Test.** `test_file_adds_to_a_sum_once_per_run` in `tests/cluster/imports/test_import_records.py`.
