# Tail and memory tuning

## Problem

At the baseline, packed p99 was 10 ms against a target of 3, and memory after loading was about 49.5 bytes per edge against
48. Memory had not been measured with one partition per process.

## Method, and its limits

The machine had a load average of 90 to 150 on 32 cores, and no hardware counters. So **no change below has a measured
effect on p99**: the evidence is where CPU samples fell, byte counts, and best-of-N thread CPU time. The clusters had
partitions of the size of scale 1 on 60, but fewer of them, with one replica: 15 partitions in 2 processes at scale 0.25
(62,500 events/s, 5,000 queries/s) for profiles, and 4 in 4 at scale 0.0667 for memory.

To find long steps, `perf record -g -F 10000` samples were classified by their entry point (apply, sweep, checkpoint,
query, poll), and consecutive samples of one class on one thread were counted. A run of ten is 1 ms of CPU time, however
often the thread was preempted. Background slices that follow each other look like one run, so for checkpoints the step
length was estimated from the profile instead.

## Long steps

| Step | Found | Change |
| --- | --- | --- |
| Apply | Runs of 0.8 to 1.4 ms. The budget assumed 0.5 µs per record; cold records cost about three times that. | A slice is about 100 records, not 500 (`c14dedf`). |
| Hub detection, once a second | 1 ms for 8 partitions, in one task: a cold lookup of every sampled node, then a sort. | The degree is noted when the update is counted, while the record is in the cache. No lookup and no sort remain. |
| Checkpoint | A checkpoint reads an old epoch. 22% of the process's samples were cache misses on undo chains, charged at 50 ns per record, and 20% re-encoded rows, charged at 10 ns each. | They are charged 150 ns per record and 10 ns per cell, so slices end sooner. Reads at old epochs are charged alike. |
| Query, on the gateway | Runs of up to 1.1 ms, mostly merging groups. | None. An interactive query's next slice waits behind other work, and these queries are the p99, so shorter slices could raise it. |

The profile of queries is flat. The largest entries are waits for memory (the node's hash slot, its record, its first
block), then the group table.

## Memory

Resident bytes per edge that `scripts/bench` reports 95 s after the load, with one partition of 2 million edges per
process; single runs. Huge pages are `AnonHugePages` of the four processes, each with about 85 MB of graph.

| Version | Bytes per edge | In huge pages, MB |
| --- | --- | --- |
| Before | 52.0 | 14 to 31 |
| jemalloc's background thread; the unused part of the last huge page is released; a cache of freed objects (`9c21990`) | 48.1 | 4 to 10, and 72 in one process |
| The same with evacuation | 48.3 | 61 to 66 |
| The same without the cache (`cda8036`) | 47.6 | 82 to 86 |

An empty storage process has 2 MB of private memory, but a loaded one had 14.6 MB beyond its graph; it now has 7 MB.
jemalloc returns an arena's free pages only while some thread allocates from it, so the buffers of a finished load stayed
resident. The first two changes were not measured separately; the last huge page accounts for 1 MB on average.

**Releasing memory had cost most huge pages.** After a load a tenth of the slabs are empty, scattered over all regions,
and releasing one 32 KB slab splits its 2 MB page. `khugepaged` then slowly undoes the release, and fills the holes: one
process regained its huge pages and grew by 7 MB within a minute. With the release disabled, apply took 5.4 and 7.5 µs per record
against 9.8 and 10.2 (wall time of simultaneous runs on the overloaded machine, so only the direction counts).

| Option | Verdict |
| --- | --- |
| Release nothing | 47 bytes per edge in the arena alone. |
| `MADV_COLLAPSE` when a split region is used again | Measured at 0.4 to 1.1 ms per region, once 10 ms, on the event loop; 45 regions per partition. |
| Evacuate the highest slabs into the empty ones below, and release them together | Chosen. It costs one more sweep after a load or a mass delete. |

Evacuation has to move tree branches and hash segments too: they share size classes with blocks, so they would pin most
slabs. String cells do not move, so a graph with many string properties on edges keeps fewer huge pages.

## A top-k over a hub

`hub_top_senders` was thought to be slow because it filters 36,000 edges without an index. In one process, that filter
takes 80 µs; grouping the 3,000 matches, encoding the groups and merging them took 840 µs more. Each group's `sum()`
allocated an exact accumulator on both sides. A sum of integers now stays in the group's state until it overflows: 920 to
640 µs (best of 300 executions; six alternating runs ranged over 920-1,367 and 640-1,155).

Two further options were rejected without being built. Applying the top-k on storage, when one sub-request holds all
groups, would unload the gateway, but the hub's owner is the bottleneck. Skipping partial aggregation when the first
thousand rows are distinct would unload the owner, but would send millions of rows for a scan with 50,000 groups.

## Time windows without an increasing id

The documentation said that such a window scans the list. That holds for a window in the past. For one that ends now, the
maximum that a branch keeps for each child already skips the blocks without a match; a test now bounds the work at one
block per match. A second ordering of each list would remove the rest, at a cost of at least 12 bytes per half-edge for
a string neighbour's key. Not built; [hub-windows.md](hub-windows.md) has what was built later.

## Index scans and limits

An index cursor was declared valid only on the replica that made it, so index scans were not paged. It is the last visited
(value, node) key, which means the same on every replica whose index is ready at the epoch. A replica that is still
building the index now declines such a cursor, as it does for a missing hub fragment.

Query length, expression depth, value size and value depth are settings now. Values are built in many places that have no
context, so their limits are a thread-local scope, which each execution slice sets. The two depths can only be lowered,
since the stack bounds them.

## What did not work

| Attempt | Result |
| --- | --- |
| `-O3` with link-time optimization | No gain above the noise. Storage µs per query, best of nine, `-O2` against `-O3` with LTO: 9.5 / 7.6, 4.8 / 4.8, 1.6 / 1.7, 1.9 / 1.9, 14.4 / 18.8, 22.7 / 19.5, 89.8 / 83.5. Apply: 1.5 / 1.7 µs. The code waits for memory. |
| A cache of 12 freed objects per size class, because allocating and freeing were 18% of apply | No measurable gain, and the cached objects pinned sparse slabs: 1.3 bytes per edge after the sweep, 3.1 at the end of a load. Removed in `cda8036`. |
| AVX2 filters | Not built. `filter_rows` was 0.6% of a storage process and 8% of the top-k above. |
