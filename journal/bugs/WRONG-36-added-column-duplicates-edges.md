# WRONG-36: a renamed export with one more column was stored twice

**Found by** a model tester of the fix of WRONG-9. 1,000 numbered transfers became 2,000 edges.

**Cause.** The only hash that survives a change of every row included the file's name.

**Fix.** From 20 distinct pairs of endpoints on, it omits the name.

**Test.** `test_renamed_file_with_another_column_is_recognized` in `tests/cluster/imports/test_import_history.py`.

**Cost.** New edges between exactly the same endpoints as an earlier file's need `--first-row-number`.
