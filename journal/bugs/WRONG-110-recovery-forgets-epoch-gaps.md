# WRONG-110: `backup recover` forgot the epochs that an earlier restore had lost

**Found by** a model tester of the operator's tools. After a restore and a recovery without sequencers, the `min_epoch` of a lost write got status 200.

**Cause.** Only the sequencers' metadata has the gaps, and the recovery took its absence for "none".

**Fix.** The sequencers' state counts only if no restore can have followed it. Otherwise an epoch from 2^40 on proves a restore, and every epoch before the start of the bulk load counts as lost. Without a bulk load, that bound is the first epoch with a producer's event in the WALs.

**Options.** Exact gaps in the catalog were not built. They need a format change, and the files of 0.3.0 would need this rule anyway.

**Cost.** After such a recovery, a bookmark that the earlier backup did include gets `SNAPSHOT_EXPIRED` too, and the client drops it.

**Test.** `test_epochs_that_a_restore_lost_stay_expired` in `tests/cluster/backup/test_recovery_proofs.py`.
