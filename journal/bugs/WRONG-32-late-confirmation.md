# WRONG-32: a late confirmation duplicated numbered edges

**Found by** a model tester of the clients. An import was killed while a proxy delayed its reservation's confirmation.
The second run took other numbers, and the third took the first run's.

**Cause.** An announced reservation of the same contents was skipped, and of two confirmed ones the first by name won.

**Fix.** A run adopts the announced reservation. It lists the streams again after confirming; of two confirmed
reservations it takes the one that has recorded its files, and asks for `--first-row-number` if neither has.

**Test.** `test_late_confirmation_changes_no_row_numbers` in `tests/cluster/imports/test_import_history.py`.

**Cost.** One more listing of the streams per import.
