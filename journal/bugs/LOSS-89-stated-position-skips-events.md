# LOSS-89: `backup recover --position` skipped events that the files lack

**Found by** a model tester of the operator's tools. The files proved position 100, the operator correctly stated 200, and the producer's replay of 101 to 200 was refused.

**Cause.** The command raised every stream to its stated position, proven or not.

**Fix.** A stated position raises only an unproven stream. Above a proven position it is a loss cause that names the range. With `--allow-loss` the stream keeps the proven position, so the producer sends the rest again.

**Options.** A storage node writes an epoch without records up to 4 s late, so the missing range can consist of noops. The files cannot tell that from an old disk, so it is refused too. Syncing such epochs before their acknowledgement would cost a write on every node for every noop.

**Cost.** A command that stated a higher position than the proven one now fails until it is corrected. Two tests had used this bug to make a position without hashes; they now use a trimmed WAL, with the same assertions.

**Test.** `test_stated_position_proves_that_all_disks_are_old` in `tests/cluster/backup/test_recovery_proofs.py`.
