# WRONG-82: partial aggregates kept the edges of a deleted neighbour

No release has it.

**Found by** the random test of distinct counts, once the sliding windows [used the same log of changes](../design/vectorized-folds.md#one-log-of-changes): 29 of 45 seeds failed,
but not the default one. The random test of partial aggregates had passed 328 seeds.

**Cause.** A long list without a neighbour index has a Bloom filter of the neighbours per segment of 32 blocks. A segment that had lost most of its rows joined its successor.
If the search then rebuilt the successor's filter, it started at the former boundary, so the new filter lacked the joined rows. A later delete of their neighbour never entered the log.

**Fix.** A filter is always rebuilt from the first key of its segment.

**Test.** `FindsDeletedNeighborsInJoinedSegments` runs one of the seeds that failed. 75 seeds passed with the fix.
