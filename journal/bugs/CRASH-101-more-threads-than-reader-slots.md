# CRASH-101: a server with over 256 reading threads aborts

**Found by** a model review of the design.

**Symptom.** A server with 360 replicas, 384 compute threads and 2 million nodes in its WAL aborted in 5 of 6 starts with `more than 256 threads read under latches`. With
64 threads it served.

**Cause.** Each thread that begins an epoch keeps a reader slot. Nothing relates the 256 slots to the sizes of the pools.

**Fix.** A latch has no limit of readers. It contains 256 slots, and the first reader with a higher index appends a chunk of 256 more.

**Rejected.** Bounding the thread counts at the start: replays, builds, loads and each worker's pools start further threads, so the sum is fragile. Lending slots: a writer
that waits for a slot would deadlock with the readers that hold all slots and wait for it.

**Cost.** One predictable branch per acquisition.

**Test.** `SharedLatchTest.ExcludesTheWriterForReadersBeyondTheFirstChunkOfSlots` has 513 threads with slots. It replaces the expected failure, which checked the default
thread counts.
