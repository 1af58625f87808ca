# PROMISE-131: the WAL took the disk space of the next checkpoint

**Found by** `StreamPositionsLeaveRoomForTheCheckpointsOfAMinority`, after another change had shifted the simulation's timing. It then failed with one of four start times.
The disk had 1,233,187 free bytes, and the checkpoint needed 1,292,356. Only a checkpoint releases the WAL, so the replica never caught up.

**Cause.** An epoch's bytes were charged to the disk budget on arrival. A measurement of the free space resets all charges. If it ran before the write, those bytes counted only as
unsynced, and from their sync until the next measurement not at all.

**Fix.** They are charged when their sync ends.

**Test.** The same test, which passes with the same timing.
