# Checkpoints of at most four times the WAL

## Problem

One partition of 25 billion edges has a checkpoint of 28 GB. The targets are checkpoint writes of at most 4 times the WAL's, a restart in 20 s, a rebuild in 120 s, and 96 bytes per edge.
[The parallel replay](parallel-replay.md) raised the WAL's limit by an estimate of its speedup. That gave an extrapolated 9 times on 32 cores, and still 110 times with a hub or with as many replicas as CPUs.

**The memory is met, and the ratio where it was run. The restart is missed, the rebuild is probably missed, and so is the checkout on a merchant with 100 million edges.**

## Options

| Option | Verdict |
| --- | --- |
| Smaller checkpoints | Not tried. A half-edge takes 34 bytes, of which a UUID and a hashed neighbor are up to 28. |
| Files of changed edges | Not built. They need a format, and new rules for erasure, scrubbing and disk space. |
| A replay that groups each list's updates | Not built. It would repeat every rule of an event. The profile of the ordinary `Applier` is flat: 11% prefetching, 8% checksums, all else under 5%. |
| **A WAL of a quarter of the checkpoints, and a faster restart** | Chosen. No file changes. |

`checkpoint_max_write_ratio` sets the least WAL between two rounds, from the sizes of the last files and the graphs' growth since. It replaces the estimate of the speedup, so it holds for any hub and any number of replicas.
The price is the restart of a large replica on few CPUs: a byte of WAL takes 42 to 85 ns of CPU time, so 7.5 GB take at least 80 s on four cores.
It applies from cluster version 4 on. Erasure still writes a checkpoint every 5 to 8 hours, which exceeds the ratio at full size below about 0.35 MB/s of WAL.

A first version estimated a checkpoint by the graph's memory. A stream of small inserts then never got its first one, because its graph grows more than 4 times as fast as its WAL.

## The restart

The figures of this table are from a busy machine, for 24 million edges and 310 MB of WAL. The changes were not timed one by one.

| Change | Evidence |
| --- | --- |
| A checkpoint above 256 MiB is read with direct I/O, 16 MiB ahead | `dd` read 3.7 GB/s with it and 1.3 GB/s without. The "disk limit" of 1.1 GB/s had been the kernel filling the page cache. |
| The rows of a busy node are divided among all shards, by neighbor, and merged at the end | The largest merchant's shard had 13% of each batch's CPU time, against a mean of 3%. |
| Property indexes are sorted once, on up to 8 threads | Building two indexes and the node tables took 1.7 s after a replay; 1.1 s with one sort on one thread. |
| The checkpoints load while the WAL is opened, on up to 32 threads, and the next batch is read ahead | Dropping the WAL from the page cache added 1.3 s to a restart of 49 s. |

A node is divided once its updates have cost as much as the division would, and only into spare memory. A delete of such a node, or a new catalog, first merges all of them, so no rule of an event has to know of the division.
Every move follows a sweep, because tombstones and undo positions belong to one shard.

## Full size

`70e8aa77` on an idle AMD EPYC virtual machine with 32 cores and 126 GiB. Every command is `scripts/bench-full-size --profile checkout --no-check --partitions 1`, so **no answer was checked**.
All but the rebuild have `--replicas 1 --development-cluster`, without TLS.

| `--scale 3.47`: 416 million edges | Measured |
| --- | --- |
| Load | 435 s: 35 GB of runs, 121 s to build, 96 s for the checkpoint of 28.4 GB |
| Bytes per edge after the load; at peak | 88.4; 95.4 |
| 1,667 checkouts/s beside 31,000 events/s for 180 s, which are nearly the events of 15 minutes | 23,405 failed; 2.0 ms of CPU time each |
| Then beside its share, 6,667 events/s, for 55 s | 8,990 failed; 1.7 ms each |
| Checkpoints during 4.07 GB of WAL | None |

| WAL | Restart | Checkpoint | Parallel replay |
| --- | --- | --- | --- |
| 0.50 GB, after SIGKILL; after a stop | 26.3; 26.6 s | 16.4; 16.5 s | 8.1; 8.3 s, without a division |
| 4.07 GB, after SIGKILL | 53.5 s | 18.6 s | 34.4 s, with 2 divisions |
| The same after a stop; also without the WAL in the page cache | 49.5; 50.8 s | 16.6; 18.0 s | 32.2; 32.1 s |

`--fill-wal 220000` was to reach 7.1 GB, but sized its run from a probe of 10 s, and the hub's load then competed for the CPUs. At 6.7 s per GB, **the longest WAL would restart in about 75 s**.
So no whole round was run at this size. At `--scale 0.2` on a busy machine, two rounds with the default limits wrote 3.50 GB and released 1.00 GB of WAL: **3.5 times**.

I had expected 10 s for the checkpoint and 3 s per GB of WAL. The restart used only 12.5 cores on average, and was not profiled at this size.
The replicated values, the node tables and the merge of one node are each built by one thread, and every batch of 64 MiB ends with a barrier.

**The failed checkouts probably come from cold partial aggregates** ([CRASH-83](../bugs/CRASH-83-cold-partial-aggregates.md)), as smaller graphs later showed. At `--scale 0.7` with three replicas none failed in 5 s, and one took 0.32 ms.

**The rebuild** needs three replicas, which did not fit in 77 GB of disk. At `--scale 0.7`, with the rate limit that full size gets (205 MiB/s per peer), 5.8 GB served 28.3 s after the start.
In proportion, 28.4 GB take 139 s. All three servers shared one disk.

**The merchant with 100 million edges** (`--scale 1.06 --hub-payment-share 0.99 --event-rate 27500`) ran on a memory file system, beside the filling of the WAL above. The CPU time is that of whole checkouts, failed ones included, over the answered ones.

| Offered checkouts/s | Answered | CPU time each | Events/s |
| --- | --- | --- | --- |
| 300, for 45 s after 20 s of warm-up | 136 | 9.0 ms | 22,676 |
| 1,500, for 30 s | 831 | 6.0 ms | 19,121 |

On a busy machine, 490 of 500 a second were answered with 2.8 million edges, at 0.86 ms. With 14 million and 10,000 events/s, all of 100 were, at 2.2 ms, and no function had over 8% of the profile.
CRASH-83 may explain these failures too. Later changes to the reads of hubs were not measured at this size.

## What failed

- **The division widened blocks.** It encoded each row with all columns of its type, which made a list with scattered wide rows 3.6 times as large. A block now gets the columns of its rows' old blocks (`RowsStayIsolatedIfReplayDividesTheirNode`).
- **A restart ended with `std::bad_alloc`** under `RLIMIT_DATA`. The memory check of the sorted index entries came every 32,768 keys, so 100 smaller indexes had none.
  `test_index_that_does_not_fit_waits_across_a_restart` passed once, and then failed in 4 of 5 runs. The check now precedes the first key, and only a partition with at most two indexes sorts them. The test then passed 25 times in 25.

## Tests

`PartitionModelTest.ReadsEqualReferenceGraphAfterShardedReplays` divides about 4,000 nodes; 100 further seeds passed, and so did 400 of `simulate --replay-threads 5`.
ThreadSanitizer now runs the shards' threads: it skips only `load_word`, which may read past an object's end. It reported nothing, and reported races once a lock of `ArenaCache` was removed.
