# TEST-14: a test's room grew with the threads that its load had started

**Found by** `test_hub_delete_writes_no_versions_beyond_the_reserve`, which measured 101 to 108 MB of versions against its bound of 100 in 3 of 9 runs on a loaded machine.

**Cause.** The test asked for 4 MiB above a reserve of a third. Its limit exceeds 768 MiB, so the reserve is smaller, and the real room was half of `VmData` less that reserve.
Each pool thread adds 8 MiB to `VmData`, and a loaded machine starts up to 12 for the replica, in 0.3.0 too. The versions stayed within that room.

**Fix.** The test computes the real reserve, and leaves early purges 32 MiB, where they had about 50 to 110. Its workload and its bound are unchanged.
