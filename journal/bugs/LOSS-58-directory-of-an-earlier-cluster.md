# LOSS-58: a recovery took the graph of an earlier cluster

**Found by** a model tester of `backup recover`, before its release. A directory of a 0.2.0 cluster with the same configuration had higher epochs, and replaced the current graph.

**Cause.** It had no log id, and chain hashes contradict each other only at a common epoch.

**Fix.** Data without the file `log-id` is refused beside a log that had its id from its first entry. The timestamps of all directories must also increase with their epochs,
which covers two clusters of 0.2.0 and two histories of one log.

**Second fix.** A history with the same log id, or none, whose epochs and times both precede the other's is equal to an old disk, and the later history was recovered.
The command now needs proof of one history: each directory's last committed position must be the newest one, or lie in a directory that continues it (`HistoryChain`).
This also covers a fork at which one side jumped to higher epochs, where the two have common epochs and contradict each other at none. `--allow-loss` does not waive the proof.

**Tests.** `test_earlier_cluster_without_a_common_epoch_is_refused`, `test_later_cluster_without_a_log_id_is_refused` and
`test_old_sequencer_without_a_common_epoch_needs_a_confirmation` in `tests/cluster/backup/test_backup_recovery.py` failed before.

**Cost.** A disk that is older than the replicas' WALs needs `--assume-one-history`. With that flag the operator vouches for the directories; no file can.
