# CRASH-140: a hub with one frequent neighbor aborted its node at a restart

**Found by** a model tester of the fix of CRASH-107. A node served a hub of 4 million edges, 90% of them from one card, with 160 MiB under a limit of 248 MiB. Its restart ended with `std::bad_alloc`.

**Cause.** A pass of the index build had all entries of a code, so its vector doubled past the reservation, and the sort copied it. A frequent id or time did the same.

**Fix.** The passes of all three indexes start at the quantiles of a sample, so a code with more than one pass's share is the least code of a pass. Its entries arrive in sorted order, and go to the index in chunks of 16,384 without a sort.
For that, a slot accepts further sorted entries, including those that equal its last one. The sample is pseudorandom, since a fixed stride can miss a neighbor that has every second edge.

| Restart of that hub | Before | After |
| --- | --- | --- |
| 90% from one card, limit of 248 MiB | 2 of 2 aborted | 0 of 3 |
| 50% from one card, limits of 284 to 293 MiB | 1 of 2 aborted | 0 of 2 |

**Tests.** Both cases of `IndexPassesTest` fail if the least code is sorted with the others. `HashedPairSetTest.LoadsChunksThatDivideSlotsAndEqualEntries` and `BulkBuildTest.IndexesWithAFrequentNeighborIdOrTimeAreComplete` check the indexes' contents.

**Cost.** For a list of at least 524,288 edges, each hashed index reads the keys once more, for the sample. The time was not measured.
