# PROMISE-120: an unchanged file counted as a shortened version of an unrelated file

**Found by** a model tester of the fixes of LOSS-79 and WRONG-73 to 76. A script of 0.2.0 imported two files with different endpoints, both from the number 1. After the upgrade, the shorter one was refused, with the advice to delete the other's valid edges.

**Cause.** For a repeated import, `refuse_shortened_files` took every longer file with the same type and first number for a version. Releases 0.1.0 and 0.2.0 needed no override for such files.

**Fix.** In a cluster into which those releases have imported, the longer file must also be similar. The advice is to omit the number, and to delete edges only if they belong to a version of the file.

**Failed attempts.** None.

**Cost.** In such a cluster, a repetition with `--first-row-number` reads its files again and may query the outer rows of 0.2.0's files. A return from a dissimilar longer version is not refused there, which is the open part of WRONG-75.

**Test.** `test_unrelated_files_of_0_2_0_with_one_first_number_are_repeatable` in `tests/cluster/test_import_changed_files.py`.
