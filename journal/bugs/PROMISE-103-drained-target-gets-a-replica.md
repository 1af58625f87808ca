# PROMISE-103: a node received a replica after its drain had returned

**Found by.** A model tester of the operator's tools. 0.2.0 has it.

**Symptom.** `nodes drain` of a move's target printed "Drained", and up to 200 ms later that node held the replica. With one replica, an operator who then erased it lost the partition's only current copy.

**Cause.** `finish_moves` promoted a target that had caught up before it tested whether the target was draining.

**Fix.** A move to a draining target is always cancelled.

**Cost.** Its finished copy is discarded.

**Test.** `DrainingTargetThatHasCaughtUpGetsNoReplica`.
