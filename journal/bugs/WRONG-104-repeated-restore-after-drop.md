# WRONG-104: a repeated `restore` reported data that a schema change had deleted

**Found by** a model tester of the operator's tools.

**Cause.** The repetition compared only stream positions. Since 0.3.0, data also disappears without an event.

**Fix.** `find_snapshot_change` also requires that the schema has had only additions, and that the cluster has the backup's sources and query sets. The count of destructive changes reveals a definition that was dropped and added again.

**Options.** Requiring an equal schema would fail a deployment script that restores and then adds a label, when it runs again.

**Cost.** A repetition also downloads the metadata.

**Test.** `test_repeated_restore_fails_once_the_cluster_lacks_a_part_of_the_backup` in `tests/cluster/backup/test_restored_contents.py`.
