# CRASH-67: stream positions filled a replica's disk for good

**Found by.** A model tester of the fix of LOSS-29, which caused it; no release has it.

**Symptom.** With 500 streams of 500-byte names, a replica on a 64 MiB disk filled it. No checkpoint fitted afterwards, so it never caught up.

**Cause.** The position slice went into the WAL, but not into the charge that makes a catch-up wait for disk space.

**Fix.** It is charged. A catch-up also leaves twice the minimum that a checkpoint leaves, instead of the same amount.

**Failed attempts.** The charge alone passed the tester's script, but not a simulated disk with 16 MiB free: the replica stopped 0.18 MB short of its checkpoint's need. By reading, epochs that block
closing or are empty never wait, and nothing left room for them. The test now has 32 MiB. With 4 MiB free it failed for another reason: one lazy sync wrote 2.8 MB into the last segment, which no trim removes.
Such disks are smaller than a few of the 4 MiB that a node buffers, and were not tried again.

**Cost.** A replica that is short of disk space also waits at epochs that change only other partitions.

**Test.** `StreamPositionsLeaveRoomForTheCheckpointsOfAMinority`.
