# CRASH-530: a lost server kept its own replica from being rebuilt

**Found by** a model tester of the fix of [CRASH-474](CRASH-474-spare-takes-its-neighbors-reserve.md), which caused it. No release has it.

**Symptom.** A spare shared its file system only with the lost server, and the replica fitted only inside the reserve. It was not rebuilt.

**Cause.** The lost server still has replicas in the topology, so it counted as a neighbor whose reserve must stay free.

**Fix.** A lost server does not count. At first no silent one did, which caused [CRASH-622](CRASH-622-restarting-neighbors-lose-their-reserve.md).

**Test.** The last case of `MoveCapacityTest.SpareTakesNoReserveOfAServingNeighbor`.
