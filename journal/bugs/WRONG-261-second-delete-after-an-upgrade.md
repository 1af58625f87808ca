# WRONG-261: a second delete after an upgrade shortened a suppression

**Found by** a model tester of the second fix of [R11](R11-suppression-ends-late.md). No release had the fault.

**Symptom.** After a power cut of two hours, 0.3.0 stored a `suppress_for` of one hour. The cluster was upgraded, the node was deleted again for one second, and the time was confirmed. Six seconds later, an upsert created the node again.

**Cause.** The second delete keeps the later of both bounds, and counted no postponement for a relative deadline of cluster version 4, which has no bound.

**Fix.** Such a deadline counts the pending gap. Below version 5 nothing changes, since replicas of 0.3.0 must store the same value. The fix has no cost.

**Test.** `tests/upgrade/test_suppression_in_a_gap.py`.
