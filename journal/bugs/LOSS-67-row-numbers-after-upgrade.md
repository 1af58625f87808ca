# LOSS-67: a numbered import overwrote edges that 0.2.0 had loaded from an `id` column

**Found by** a model tester that read the code, and then reproduced. Release 0.2.0 numbered two rows and loaded an edge with the id 3.
After the upgrade, the next numbered file began at 3 and overwrote it.

**Cause.** Releases 0.1.0 and 0.2.0 did not record the ids from columns. The refusal that asks for `--first-row-number` takes any
confirmed reservation of the type for the answer, also one that 0.2.0 made.

**Fix.** If a reservation of the type has no file records, as those of 0.2.0, and such an import exists, new numbers start at a point between 4 × 10^15 and 8 × 10^15, as beside a live stream. A refusal
would have stopped scripts that import numbered files with 0.2.0. A repeated import adds the file records, so it first marks the
reservation with a third event.

**Failed attempt.** Moving the numbers whenever such an import exists also ended the consecutive numbers after an explicit `--first-row-number`.

**Cost.** In those clusters the numbers of successive imports are no longer consecutive, unless `--first-row-number` is given.

**Test.** `test_row_numbers_avoid_the_id_columns_of_an_earlier_release` in `tests/cluster/imports/test_import_history.py`.
