# LOSS-58: a recovery took the graph of an earlier cluster

**Found by** a model tester of `backup recover`, before its release. A directory of a 0.2.0 cluster with the same configuration had higher epochs, and replaced the current graph.

**Cause.** It had no log id, and chain hashes contradict each other only at a common epoch.

**Fix.** Data without the file `log-id` is refused beside a log that had its id from its first entry. The timestamps of all directories must also increase with their epochs,
which covers two clusters of 0.2.0 and two histories of one log.

**Still open** (`tests/known_bugs/test_foreign_directory.py`). A history with the same log id, or none, whose epochs and times both precede the other's is equal to an old disk. The later history is recovered.

**Test.** `test_earlier_cluster_without_a_common_epoch_is_refused` in `tests/cluster/test_backup_recovery.py` failed before.

**Cost.** None.
