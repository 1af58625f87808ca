# LOSS-13: a backup omitted most of a Kafka source's state

**Found by.** Model testers of the Kafka source and of the connectors.

**Symptom.** After a restore, a deleted source applied 30 of 130 messages of a re-created topic. A `PUT` of
the original definition dropped the topic id, `"earliest"` was resolved again, and the quarantine was empty. A
source named `epochgraph-restore-...` lost its offsets.

**Cause.** The backup rebuilt each source from `GET /v1/sources`, shortly before its epoch. That reply has
only existing sources, and only part of their state.

**Fix.** The sequencer pages all metadata under `source/` from the same state as the streams. The gateway
removes the secrets, and `restore` installs everything but leases, progress and watermarks. For an older
backup, the definition's ids go into the binding, and a name with positions but no topic needs explicit
offsets. New names with the reserved prefix are refused, and the streams of existing ones are saved.

**Rejected.** Reading the metadata from a gateway: it holds only the newest epoch, so messages quarantined
just before the backup's epoch would be missing.

**Test.** `tests/cluster/kafka/test_kafka_backup.py`; `BackupFormatTest` has the bytes.

**Cost.** Manifest version 2, which 0.2.0 does not read. A backup grows by the quarantine. Until the cluster
version is 3, backups are as before.
