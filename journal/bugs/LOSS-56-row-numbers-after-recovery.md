# LOSS-56: a numbered import after a recovery overwrote edges

**Found by** a model tester of `backup recover`, before its release. The next `import --number-rows` reused the ids of an import that was newer than the surviving sequencer's state.

**Cause.** `import` keeps its reservations in stream names, which the recovery had only up to that state.

**Fix.** If the streams are older than the graph, the recovery reserves each edge type's range of numeric ids. It also adds the stream `recovered-epoch-N`,
which `import` takes for a live stream. That stream alone would not suffice: two imports can both start behind the same known reservation.

**Test.** `test_import_avoids_the_row_numbers_of_a_lost_import` in `tests/cluster/backup/test_backup_recovery.py` failed before.

**Cost.** Imports into such a cluster need `--force`.
