# Replaying the WAL on several threads

[A later design](checkpoint-write-ratio.md) replaced the estimate of the speedup, divides hubs, and ran at full size.

## Problem

One of 60 partitions of 25 billion edges has 417 million edges, which are a checkpoint of 28 GB in the checkout profile. Its share of the stream logs about 0.5 MB/s.
One thread replays 80 to 90 ns per byte, so the WAL was limited to 384 MiB, and a checkpoint followed every 250 MB. That is **110 times the WAL's writes**; the 17 of earlier
plans were for the standard profile at half the size. The targets were 4 times, a restart in 20 s and a rebuild in 120 s. **The first two are missed, and the third is not shown.**

## What changes between two checkpoints

By calculation, 250 MB of WAL are 3.6 million events and 7 million half-edges, under 1% of the rows. But about half of them hit a random old payment. The graph has about
14 million blocks of 2 kB, so a fifth of its blocks change, and nearly all lists of merchants, which hold 40% of the rows.

| Option | Writes over the WAL's, calculated | Restart |
| --- | --- | --- |
| Whole checkpoints, as before | 110 | The load, and up to 35 s |
| Changed lists | 60 | Longer by the differences |
| Changed blocks | 25, plus the merges | The same |
| Changed edges, and a whole checkpoint every 10 GB of WAL | 4 | The load, a merge of 40 files that encodes most blocks again (about 100 s of CPU), and still up to 35 s |
| **Whole checkpoints, a longer WAL and a parallel replay** | On 32 cores 9, or 4 without a hub | The load, and up to 35 s |

Only differences of edges could meet both targets, and only with a parallel replay of their own tail. They also need a file format, a log of changed keys, node deletes and
dictionary codes across files, and new rules for erasure, scrubbing and disk space. A longer WAL changes no file, so those rules and the rollback stay as they are. It was built first, and the differences were not.

## Design

- A `ShardedApplier` divides a freshly loaded partition's nodes by hash. Each shard is an ordinary store with its own tables, undo log and tombstones, and runs the ordinary `Applier`. So no rule of an event exists twice.
- The shards share the arena through a cache of free objects per thread. Dictionary codes are assigned between two batches, and the shards only count references.
- At the end, each shard sweeps, and the nodes enter a new store as those of a checkpoint do. Property indexes and the fragments of split hubs are built again. So every change of the catalog is allowed meanwhile.
- Only epochs up to the final horizon are replayed in this way. The retained ones follow on one thread, with their versions. The record digest depends on the order of all records, so it is absent until its next window.
- The replay returns to one thread if memory is short, and stays on one while a full disk makes it write checkpoints.
- `checkpoint_max_wal_bytes` is multiplied by an estimate of the speedup, from cluster version 4 on. One thread applies all updates of a node, so the estimate follows the busiest node's share.
  A round of checkpoints keeps its old allowance of WAL, because it holds back the horizon.

Giving each shard the catalog of a cluster with more partitions would have needed no change of the `Applier`. But list indexes count the rows of other partitions' neighbours, and the placement of a split hub's edges would have changed.

## Measurements

One partition of 36 million edges, with a checkpoint of 2.4 GB and 448 MB of WAL, on 10 CPUs of a busy machine. The times are not for quoting.

| | Load | Replay | CPU in all | Peak memory |
| --- | --- | --- | --- | --- |
| `replay_threads` 1, one run | 3.6 s | 39.3 s | 61 s | 3.51 GB |
| 10, eight runs | 2.6 to 4.8 s | 6.9 to 8.9 s | 50 to 73 s | 3.55 GB |

The largest merchant has 4% of the half-edge updates and 8% of the work, so its shard runs alone for a third of the time. Dividing and joining take 0.2 and 0.8 s.
The epochs of this WAL were large. With 185 MB in epochs of 50 events, one thread took 9.2 and 9.9 s, and ten took 3.2 and 3.3 s, with about half as much CPU time again.
No shard compacts, so the graph then had 10% of free space, which the first sweep released within 15 s.

With `replay_threads` 32 and `checkpoint_max_wal_bytes` 16 MiB, at 20,000 events/s, two rounds of checkpoints followed about 140 and 115 MB of WAL. The threshold of one thread is 8 to 12 MB.

**Nothing was run at full size**; `scripts/bench-full-size` would do that. By extrapolation to 32 cores, the WAL reaches 3 GB, and a restart takes 30 to 65 s. The disk alone needs 25 s of that at its 1.1 GB/s, so no form of differences would reach 20 s on it.
A `checkpoint_max_wal_bytes` of 900 MiB would meet the target for writes, at up to 110 s.

## What failed

- **A lost write, once in 800 seeds.** The arena permits word access past an object's end, and encoding a block's last row stored 7 bytes of the next object unchanged. With one writer that was harmless. Now the last rows are
  encoded in a buffer. The seeds of the normal test run had passed. With threads enabled under ThreadSanitizer, all 168 remaining reports were such word reads, whose extra bytes are discarded; so that build uses one thread.
- **Reading the checkpoint on three threads** (`ba81a2c0`) gained nothing: 0.44 to 0.52 s against 0.47 to 0.55 s from the page cache, and no shorter restart. A profile had shown the reading thread busy for 1 s per GB.
- **Reading the next batch of the WAL during the replay** gained nothing either, since opening the log has just put it into the page cache.

## The rebuild

Two peers at 64 MiB/s need 210 s for 28 GB. The default rate now grows in proportion above 10 GiB, so that they need 80 s; a rate that a user has set stays. The receiver loads a large copy on up to 8 threads,
instead of between its writes. Without a rate limit, a replica of 813 MB served 6.0 and 5.2 s after its start, against 11.0 and 9.1 s before, alternating on the same 10 CPUs with both peers.
One of 81 MB took 3 s. The target of 120 s needs 240 MB/s, and no run has shown that.

## Tests

`PartitionModelTest.ReadsEqualReferenceGraphAfterShardedReplays` restarts replicas through 2 to 7 shards amid schema changes, suppressions, splits and merges, and compares every later read with the reference graph.
After a restart of the partition above, the oracle checked 6,176 answers, and none was wrong.
`simulate --replay-threads N` replays in shards under all faults, on one thread, so that it stays deterministic. Its first 1,000 seeds found a division by zero, for replicas that exist only in the WAL.

## Left open

- A hub with most of its partition's updates, or replicated values with most of the WAL, leave the old limit in force. So does a server with as many replicas as CPUs.
- Without spare memory, and in `backup recover`, one thread replays the longer WAL: 4.5 minutes for 3 GB.
