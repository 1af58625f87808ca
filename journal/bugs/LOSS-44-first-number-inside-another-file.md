# LOSS-44: `--first-row-number` inside another file's ids overwrote its edges

**Found by** a model tester of the fix of LOSS-33. An unrelated file numbered from 500 replaced 501 of 1,000 edges.

**Cause.** That fix took the rows at the requested number as named by the user, and checked only later ones.

**Fix.** Every overlap needs `--force`, unless the file resembles the earlier one and has its numbers.

**Test.** `test_first_number_does_not_overwrite_another_file` in `tests/cluster/imports/test_import_history.py`.

**Cost.** Replacing a few rows from a small file of corrections needs `--force`.
