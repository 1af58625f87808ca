# LOSS-59: a source that was created again after a recovery skipped the outage

**Found by** a model tester of `backup recover`, before its release. The runbook said to create a lost source again; with its original `"start": "latest"` it skipped 600 messages.

**Cause.** No surviving file knows the source, so `"latest"` is resolved anew.

**Fix.** A source that the lost epochs had created and one that is new give equal files, and only the second may start at `"latest"`. So both are refused. If the sources are older than the graph,
the recovery adds the metadata key `source/lost-in-recovery`, which restores and later backups carry. With it, a `PUT` that would resolve `"latest"` to an offset above 0 fails,
and the error has the end offsets for a source that is really new. A name that has already started continues at its offsets, as before.

**Test.** `test_lost_kafka_source_cannot_skip_the_outage` in `tests/cluster/backup/test_backup_recovery.py` failed before.

**Cost.** In such a cluster, a new source on a topic with messages always needs `"earliest"` or explicit offsets.
