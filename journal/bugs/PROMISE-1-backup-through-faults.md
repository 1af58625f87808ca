# PROMISE-1: a backup failed although the cluster could serve it

**Found by** a model tester of the operator's tools, in four ways, each with `SNAPSHOT_EXPIRED`.

**Cause.** The lease was taken only after the streams' states had been downloaded. It was renewed through the first
URL, even if that gateway was cut off. A page failed once every replica had been asked, before the one with the
lease had answered. A lease does not survive a restart or a move. The new test found a fifth way: a copying thread
did not retry if its first request lost its connection.

**Fix.** The lease comes first, and goes through every URL. A page fails only once every replica has answered that
it lacks the epoch. The backup then starts over at a newer epoch, at most four times. All threads of `backup` and
`restore` retry from the start. If the replica with the lease stays down, it starts over after `--retry-seconds`.

**Rejected.** A lease in the log would survive restarts and moves, but it would hold back the horizon, the
checkpoints and the trimming of the whole cluster for as long as a backup takes.

**Test.** `test_lease_keeps_the_first_epoch` and `test_backup_starts_over_only_if_no_replica_has_its_epoch` in
`tests/cluster/backup/test_backup_faults.py` fail with 0.2.0.

**Cost.** Starting over repeats the copy.
