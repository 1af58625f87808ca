# CRASH-59: a drain that did not fit stopped all writes, also after its cancellation

**Found by** a model tester of the operator's tools.

**How it showed.** Six nodes at 57% of their memory limit, and two drains. The first moves took both targets into their reserve. The second ones
never finished, and held them where deletes stop too. Neither `nodes add` nor a rebalance ended those moves.

**Cause.** A move did not end with its drain. A drain also fell back to a target that was already inside its reserve.

**Fix.** Cancelling a drain cancels its moves. A node that has replicas and is inside its memory or disk reserve takes no replica of a live node. In the tester's script, deletes
now go on throughout, and a cancellation and a rebalance restore the placement and the upserts.

**Second fix.** The leader did not know a replica's size, so a move could still take a target into its reserve. Replicas now [report their sizes](../design/capacity.md#moves).
`MoveCapacityTest` covers that, and `tests/cluster/memory/test_drain_memory.py` fails without it.

**Tests.** `CancelledDrainEndsItsMove`, `DrainWaitsForATargetWhoseReplicasAreShortOfMemory` and `DrainWaitsForATargetWhoseReplicasAreShortOfDiskSpace` in `src/sequencer/membership/move_target_test.cc` fail without the fix.

**Cost.** A drain waits for a target that is inside its reserve, even if the replica would fit.
