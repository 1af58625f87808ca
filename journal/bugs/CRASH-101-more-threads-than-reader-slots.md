# CRASH-101: a server with over 256 reading threads aborts

**Found by** a model review of the design. **Open; no fix was tried.**

**Symptom.** A server with 360 replicas, 384 compute threads and 2 million nodes in its WAL aborted in 5 of 6 starts with `more than 256 threads read under latches`. With
64 threads it served.

**Cause.** Each thread that begins an epoch keeps a reader slot. Nothing relates the 256 slots to the sizes of the pools.

**Suggested fix.** Bound the sum of the thread counts by `kMaxReaderThreadCount` at the start, and refuse larger settings.

**Test.** `ThreadCountsTest.EveryThreadOfALargeHostHasAReaderSlot`, an expected failure, checks the default counts. The abort itself did not show with up to 800,000
nodes, and a test with more would take too long.
