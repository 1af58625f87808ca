# PROMISE-153: a storage node dropped backup leases beyond 64

**Found by** a model tester of the operator's tools: 8 of 72 shards failed with `SNAPSHOT_EXPIRED`.

**Cause.** The table of leases had a limit below the 1,024 shards of one backup, and a lease has no reply that could report it.

**Fix.** The table holds 1,024 leases. Further ones share one pin for each epoch and partition, so none is dropped and memory stays bounded.

**Cost.** A shared pin cannot be released early, and lasts up to 30 s after its backup.

**Test.** `test_no_lease_is_dropped` in `tests/cluster/backup/test_backup_faults.py`.
