# CRASH-474: self-repair onto a spare stopped the upserts of its neighbors

**Found by** a model tester of the fix of [R43](R43-shared-free-space.md). 0.3.0 has it too.

**Symptom.** Two of three replicas and a spare shared a file system with 25 MiB above its reserve. The third replica was killed, the spare took a replica of 40 MiB, and every upsert was throttled from then on.

**Cause.** A spare may use half of its reserve for a lost replica, and an empty one all of it. That harms nobody on its own disk or host, but on a shared one it is also the reserve of servers that serve.

**Fix.** A spare uses no reserve of a resource that a server with replicas shares, unless that one is [lost](CRASH-530-lost-server-counts-as-a-neighbor.md). With the tester's script, upserts continue and the status says what the rebuild lacks.

**Cost.** Such a rebuild waits for space, so the partition stays one replica short.

**Test.** `MoveCapacityTest.SpareTakesNoReserveOfAServingNeighbor` fails without the fix.
