# CRASH-365: a move swaps in a replica that has not built its aggregates

**Found by** following a model tester's lead, with [CRASH-320](CRASH-320-rolling-restart-fails-all-gateways.md).

**Symptom.** During a drain of the only replica of 6 million edges, with 24 distinct counts, 2 checkouts of the hub timed out, in each of two runs. The build took under a second. It grows with the hubs.

**Cause.** The leader swaps a learner in once it has caught up with the log, and does not know the state of its aggregates. With another warm replica, gateways prefer that one, so only a partition with one replica is affected.

**Status.** Open. The commands now wait for the build, but the swap does not. A fix needs that state in the replicas' reports to the leader, and was not tried. No test shows it.
