# CRASH-622: a spare took the reserve of neighbors that were restarting

**Found by** a model tester of the fix of [CRASH-530](CRASH-530-lost-server-counts-as-a-neighbor.md), as a remainder of [CRASH-474](CRASH-474-spare-takes-its-neighbors-reserve.md).

**Symptom.** A rebuild waited for space on a shared disk. The spare's neighbors were down for 3 s, the rebuild started, and upserts were throttled from then on.

**Cause.** A neighbor stopped counting as soon as it was silent, and a waiting rebuild is planned again all the time.

**Fix.** It counts until it has been silent for `rebuild_delay_ms`, or is drained while it is down.

**Test.** `MoveCapacityTest.SpareTakesNoReserveOfAServingNeighbor`, whose neighbor is silent.
