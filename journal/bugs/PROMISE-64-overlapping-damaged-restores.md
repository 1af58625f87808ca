# PROMISE-64: two overlapping restores of a damaged backup left the cluster unavailable

**Found by** a model tester of the operator's tools; the fix of PROMISE-48 caused it. Both runs failed, and the empty cluster
kept answering 503.

**Cause.** The second run registered as pending but sent no cancellation, and the first run's removed only that registration.

**Fix.** Every run has its own key, `restore/pending/STREAM/FIRST_EPOCH`, and cancels it if its verification fails. The gateway
removes the key, reads the state again, and removes the record if its stream has no run left.

**Rejected.** Only adding the second run's cancellation: with one key per stream, two simultaneous cancellations would both keep
the record, and a repeated one or a third run would remove the record of an intact copy.

**Tests.** `test_overlapping_runs_with_a_damaged_backup_leave_the_cluster_usable` and
`test_repeated_and_concurrent_cancellations_remove_only_their_runs` in `tests/cluster/backup/test_concurrent_restores.py`.

**Cost.** A cancellation takes two writes, and each run leaves one small key. A killed run still keeps the cluster unavailable
until a restore completes or `DELETE /v1/restore` cancels it, since its copy of the backup may be intact.
