# R1: `backup recover` accepted a majority of old disks

**Found in** the record of LOSS-66 and LOSS-29.

**Cause.** The command used neither of two proofs of an old disk.

**Fix.** Every `--position` is compared with the proven position (LOSS-89). And an epoch closes only once a majority of each changed partition has synced it, so a majority that ends before such an epoch is a loss cause. The horizon in a WAL, or a sequencer's log, shows that it was closed.

**Still open.** Copies of all disks that were taken at one time equal, byte for byte, the disks of a cluster that stopped then. The same holds for one old and one lagging replica beside a missing one. No rule on the files can refuse the first and accept the second. Only a producer knows the difference, and only for a stream whose position the files prove. For an unproven stream, no file bounds the position, so a misstated one is not detected either.

**Options.** Requiring a `--position` for every stream would keep the graph unreadable until the owner of each idle producer is found, and the operator could copy the printed positions.

**Cost.** One more pass over the WALs. One old and one lagging disk beside a current one now need `--allow-loss`.

**Tests.** `test_majority_that_lacks_a_closed_epoch_is_refused` in `tests/cluster/backup/test_recovery_proofs.py`. The remainder is an expected failure in `tests/known_bugs/test_streams_and_restores.py`.
