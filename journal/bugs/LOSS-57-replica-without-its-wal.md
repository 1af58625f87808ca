# LOSS-57: a recovery counted a replica whose WAL it had discarded

**Found by** a model tester of `backup recover`, before its release. With one old replica and one whose WAL was corrupt or absent, the command succeeded without 1,000 acknowledged events.

**Cause.** The checkpoint alone made the replica count as present.

**Fix.** A replica counts only if its node's WAL is intact, is not empty, and has no later record of the partition behind a gap. The frames after a damaged one are not salvaged.

**Test.** Both cases of `test_replica_without_its_wal_does_not_count` in `tests/cluster/backup/test_backup_recovery.py` failed before.

**Cost.** Such directories need `--allow-loss`.
