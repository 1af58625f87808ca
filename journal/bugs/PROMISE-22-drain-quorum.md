# PROMISE-22: a drain left no quorum

**Found by** a model tester of the fix of LOSS-1, which caused it. A drain left two live voters on one host and a dead third, and all writes stopped.

**Cause.** Drains and changes of voters still counted a plain majority.

**Fix.** They use the quorum rule of commits.

**Test.** `ColocatedMembersTest.DrainKeepsAQuorumOnTwoHosts`. No cost.
