# WRONG-74: the advice to omit the number duplicated a corrected file

**Found by** a model tester of the fixes of LOSS-74 to 77. An error advised importing each file by itself without `--first-row-number`. A file with all values corrected was then added again.

**Cause.** The advice, which came with the fix of WRONG-67, assumed that every changed file is recognized.

**Fix.** It requires the id of the first row's edge for every file that was imported before, with the same row count and order, and states the harm of omitting it.

**Cost.** None.

**Test.** `test_advice_covers_an_unrecognized_file` in `tests/cluster/test_import_changed_files.py`.
