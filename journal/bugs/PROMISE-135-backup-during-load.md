# PROMISE-135: a backup exported an epoch of a bulk load in progress

No release has it.

**Found by** simulation seed 173 with `--source-and-restore`, after a change of the sources' schedule.

**Cause.** `backup` took the streams' states at the newest epoch, and then waited for a query with that `min_epoch`, which a bulk load refuses. If the load committed between the two requests,
the query succeeded at a later epoch. The backup then held the empty graph of an epoch that no query can read.

**Fix.** The query also precedes the snapshot, and its epoch is the snapshot's lower bound.

**Test.** `BackupTakesNoSnapshotBeforeTheCommit`.
