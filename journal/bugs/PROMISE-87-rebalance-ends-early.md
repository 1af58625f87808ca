# PROMISE-87: a rebalance could end without a move

**Found by** a model tester of the operator's tools, as a lead: `nodes rebalance` directly after `nodes add` printed "Rebalanced." and moved nothing, three times in
random runs, two of them on 0.2.0. It did not recur in 60 directed trials on real processes, and was reproduced in the simulator.

**Cause.** The leader ended the rebalance as soon as no move could start, and a node that had not reported yet was no target.

**Fix.** For its first 15 s under each leader, a rebalance continues while a storage node is silent.

**Test.** `MembershipTest.RebalanceWaitsForAStartingServerButNotForADeadOne`.

**Cost.** With a storage node down, `nodes rebalance` takes at least 15 s.
