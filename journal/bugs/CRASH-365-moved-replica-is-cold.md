# CRASH-365: a move swaps in a replica that has not built its aggregates

**Found by** following a model tester's lead, with [CRASH-320](CRASH-320-rolling-restart-fails-all-gateways.md).

**Symptom.** During a drain of the only replica of 6 million edges, with 24 distinct counts, 2 checkouts of the hub timed out, in each of two runs. The build took under a second. It grows with the hubs.

**Cause.** The leader swaps a learner in once it has caught up with the log, and does not know the state of its aggregates. With another warm replica, gateways prefer that one, so only a partition with one replica is affected.

**Fix.** The learner of a partition with one replica reports `kRecovering` until it has built the aggregates of the stored query sets, for at most 3 minutes. The leader already waits for that state, so no message changes.
A server that has not been sent any sets waits for them during the first second after its start. Without that, a drain directly after `add-node` was still cold in 11 of 20 runs.

**Rejected.** Waiting in every move would delay the rebuild of lost replicas, whose partitions have warm ones.

**Cost.** Such a move lasts as long as the build, also if the old replica fails meanwhile, and up to 1 s longer for a target that has just started.

**Test.** `test_only_replica_moves_with_its_aggregates`.
