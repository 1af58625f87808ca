# PROMISE-48: a damaged backup cancelled another restore

**Found by** a model tester of the operator's tools. While one restore verified its backup or was interrupted, `restore` of
a damaged backup failed, and the empty cluster then answered queries and acknowledged an event. The same tester suspected three
more faults of overlapping or resumed restores, and all three were real.

| Cause | Fix |
| --- | --- |
| A restore replaced another's record before its own verification, and its cancellation removed any record. | Until it is verified, it only registers as pending. A cancellation names its stream, and a pending restore takes over the record. The leader refuses a cancellation that overlooks one. |
| A damaged and an intact copy of one backup have the same stream name. | The second run also registers as pending, and one cancellation then keeps the record. |
| A second run with one backup recorded a later first epoch than the cluster had been raised to. Later backups then counted live epochs as lost. | The first record stays. |
| A resumed restore of 0.1.0 recorded a first epoch and never raised the cluster to it, with the same effect. | Every run raises the epoch. |
| The slower of two runs with one backup reported an incomplete restore, because its steps were refused after the completion. | It reads the state again, and succeeds. |

**Rejected.** Putting the replaced record back after a failed verification would still fail the running restore meanwhile.

**Tests.** `tests/cluster/backup/test_concurrent_restores.py`, and `test_restore_that_the_first_release_began_stays_incomplete`.

**Cost.** Two more requests per restore, and the metadata keys `restore/pending/STREAM`, which 0.2.0 ignores.
