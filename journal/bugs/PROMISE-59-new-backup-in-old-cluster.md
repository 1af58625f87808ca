# PROMISE-59: a new backup left a cluster of 0.2.0 in an incomplete restore

**Found by** a model tester of the fix of [LOSS-24](LOSS-24-different-events-under-old-seq.md), which caused it. No release had it.

**How it showed.** With a stream of 1,000 events, `restore` loaded the whole graph into a cluster of 0.2.0 and then failed with "format version 3". The cluster answered 503.

**Cause.** The stream's state had version 3, and the manifest still had version 1.

**Fix.** `restore` omits the checksums of blocks if the cluster version is below 3. A manifest with such a state has version 2, so the commands of 0.2.0 refuse the backup before they change a cluster.

**Tests.** Both tests in `tests/cluster/backup/test_restore_into_older_cluster.py` fail without the fix. A proxy stands for the older cluster there; the tester's script, with the real 0.2.0, passes too.

**Cost.** Restoring such a backup into 0.2.0 takes the new command.
