# WRONG-102: an intact CSV export was read with backslash escapes

**Found by** a model tester of the operator's tools. A string with `\",` across the end of the first MiB was cut, and other strings lost backslashes.

**Cause.** The dialect was detected also for an export, and the cut-off last record of the sample counted against standard CSV.

**Fix.** An export has no detection. In other files, that record counts against neither dialect.

**Options.** Ending the detection under `--quoting csv` too would refuse Spark's files with line breaks, which need that option.

**Cost.** None.

**Test.** `ImportFilesTest.RowAtTheEndOfTheSampleDoesNotSelectTheDialect`, and `test_import_keeps_stored_values_and_backslashes` in `tests/cluster/imports/test_export.py`.
