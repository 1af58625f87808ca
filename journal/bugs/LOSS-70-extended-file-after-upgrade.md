# LOSS-70: the suggested `--first-row-number` for an extended file overwrote edges that 0.2.0 had loaded from an `id` column

**Found by** a model tester of the LOSS-67 fix. Release 0.2.0 numbered two rows, and loaded the ids 3 and 4 from a column. After the
upgrade the file had a third row, `import` advised `--first-row-number 1`, and that row overwrote the edge 3.

**Cause.** The advice and the check of `--first-row-number` knew only recorded id ranges.

**Fix.** If the requested numbers overlap a reservation of 0.2.0, each file must stay within the earlier numbers of its type, or the
command needs `--force`. A reservation of several types has only the largest row count, so it counts for none of them until a
repeated import has recorded its files.

**Cost.** Extending a file that 0.2.0 numbered, or correcting files of several types that it numbered together, needs `--force`,
also if no `id` column was ever imported. The additional rows load without it as a file of their own.

**Test.** `test_extended_file_keeps_the_id_columns_of_an_earlier_release` in `tests/cluster/imports/test_import_history.py`.
