# LOSS-97: a bulk load's run counted as durable after a failed sync

**Found by** a model tester of durability, from the source. The simulated disk then reproduced it.

**Cause.** After a failed sync, Linux marks the pages clean. The restarted node found the segment in the page cache and synced the file, which wrote nothing. A later power loss removed the run.

**Fix.** The recovery writes the last segment again before it syncs, as the WAL does. The simulated disk now has this behaviour of Linux, so the simulation checks every other file too; 400 seeds passed.

**Test.** `RunFileTest.SegmentIsDurableIfItIsFoundAfterAFailedSync`.

**Cost.** One segment per partition is written again at a restart during a load.
