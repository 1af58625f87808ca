# The write path: apply, bulk loads and restarts

## Problem

Four targets were missed, and all four run through the same code.

| Figure | Before | Target |
| --- | --- | --- |
| Bytes per edge as a scale-1 load ends; and query p99 in the minute after it | 65 to 71; twice the later value | 48 |
| Ingestion beside peak queries, packed | 750,000 events/s | 1,000,000 |
| `import` of scale 1 | never run | 2 million edges/s |
| Restart of a production-size partition | 37 to 186 s | 30 s |

## Roofline

An event becomes two half-edges on three replicas: six records to apply. A record reads a hash slot, a node, up to three
branches and a block of 1 to 3 KB, which is 25 to 60 cache lines behind 3 to 9 dependent misses. With all misses
overlapped I estimated 0.3 µs of memory traffic and 0.2 µs of instructions, so 3 µs per event. Parsing (0.85 µs) and
slicing on five sequencers (0.3 µs) make that about 4 µs. Everything else is per epoch: a message, a sync and a report
for each process.

A profile of 15 storage processes at 250,000 events/s had 70% in apply, at 2.1 µs per record. No function had more than
a tenth of that.

## Apply

The harness replayed the recorded slices of one of 60 partitions at scale 1 into four copies in turn, in 10 ms epochs,
and took thread CPU time. The versions ran at the same time on a busy machine; three runs, in ns per record.

| Version | Load | Stream |
| --- | --- | --- |
| Before (`1e556e8`) | 821, 709, 888 | 770, 769, 1,063 |
| No undo record for a new maximum id (below) | 754, 664, 725 | 828, 685, 1,005 |
| A prefetch pipeline, spare rows, padding bits, branch-free search | 709, 589, 747 | 667, 731, 980 |
| No store-forwarding stalls; huge pages from 2 MB on | 723, 572, 706 | 688, 645, 999 |

That is 17% on loads and 11% on the stream, far less than the factor of two that I expected from the profile. The parts
of one row were not measured separately, and the last row is within the noise.

- **The pipeline.** Records were prefetched in batches of 16, and the CPU idled during each link of the chain. Now
  decoding, prefetching and applying overlap. A block's pointer carries its size, which removes one dependent miss and
  makes a prefetch safe while earlier records still move blocks.
- **g++ drops a function that only prefetches.** My first pipeline was twice as slow as the batches: the compiler had
  removed the calls. The disassembly showed that the old code had lost its prefetch of the hash slot in the same way.
- **Spare rows.** Nearly every insert or delete moved its block to another size class. A delete now keeps the space until
  the next sweep. It costs 1 byte per edge during the stream.
- **Padding bits.** One insert in about five encoded its block again, because an id or a timestamp had outgrown its field.
  The unused bits of a row's last byte now widen those fields.

A slice of apply is now 60 records, and slices of sweeps and checkpoints are half as long as before.

## An 8 ms page fault

The longest apply step was 8 to 11 ms, against a p99.9 of 0.3 ms. It was the first touch of a huge page: this host takes
free memory back from its guests, and supplies it again in 4 KB pages. Fragmentation grows a freshly loaded replica by
about three such pages in its first minutes, so 180 replicas had some 500 of these stalls just when they were measured.
A worker now makes the next 2 MB resident while 384 KB are still free.

## Versions of a bulk load

Each inserted half-edge had an undo record of about 18 bytes, so that reads at older epochs could skip it.

| Option | Verdict |
| --- | --- |
| Records that hold only a row index | About 12 bytes per edge instead of 36. Not built. |
| Old undo chunks in a file | Checkpoints and block splits would read the disk on the event loop. Not built. |
| A shorter retention during loads | Breaks `at_epoch`. |
| **The greatest edge id of each type at each epoch** | Chosen. A row above it did not exist then, so a scan stops there and the insert needs no record. |

Versions at the end of the load fell from 36.4 to 3.1 bytes per edge, and during the stream from 6.4 to 4.8. What remains
belongs to a type without ids. Random or string ids gain nothing, and one very large id ends the gain for its type.
A checkpoint of an older epoch copies the leading rows of such a block without decoding them.

The target of 48 is still missed at the moment when the load ends: 45.0 for the graph with its allocator slack, 3.1 for
versions, and 3.7 for the process and its receive buffers. [resident-memory.md](resident-memory.md) continues from there.

## Checkpoints after a load

After a load, the horizon moves through a WAL of twice the graph's size. By calculation, a threshold of half the graph
made all 180 replicas write two or three checkpoints each in that minute, and only the last was of use. Each
trim then deleted thousands of segments on a file system that discards freed blocks. I believe that this caused the one
staleness of 541 ms, but I did not reproduce that run. Now:

- a round starts only when the WAL below the horizon is twice the WAL above it;
- it is spread over up to 120 s, with a random start;
- the threshold is 75% of the graph instead of 50%, and trimmed segments are kept for reuse up to that size.

These were not measured separately.

## The sequencers limited every bulk load

The first `import` of scale 1 did not finish in 150 s. All five sequencers ran at 100%, while storage was a third busy.
Their cache held the slices of each epoch as copies: twice the entry, three times with the strings' spare capacity, and
60 times for a file of accounts, because an empty `flagged_at` cell clears a replicated property on every partition. So
the 64 MB cache evicted epochs before the slower subscribers had them, each subscriber sliced them again, and jemalloc
returned every buffer above 8 MB to the system at once, to fault it in again.

The cache now holds the entry and 16 bytes per route, with a record for all partitions listed once. A slice is copied
when it is sent. With that, a cache of 128 MB, no oversize threshold in jemalloc and 24 import threads instead of 12, an
import of scale 0.15 on a busy machine went from 38.0 to 17.4 s, and the sequencers' CPU time from 178 to 49 s.

On a quiet machine, scale 0.4 then loaded at 1.83 million rows/s with pinned threads (18 storage nodes) and at 2.69 million
without (24). Parsing and slicing had saturated the CPUs that pinned workers share. Batches of 1 MiB or more now go to
workers that are not pinned, which gave 1.98 million; the storage loops are the limit there.

**A livelock.** One import of scale 1 stopped in the file of accounts, with the sequencers at 100%. An epoch of 4 MB of
such records is a delivery of about 20 MB to a server with eight replicas. When building those took longer than the
400 ms after which a server changes its sequencer, every server subscribed again before its delivery arrived, forever.
Confining the cluster to six CPUs reproduced it: 433 changes of sequencer in 15 s, and no end. Node records now count
16 times toward a full epoch, and no delivery is built while 8 MiB are queued for its server. The same run then took
under 9 s, twice. One request is always one epoch, so a single request of tens of MB of such records can still make a
delivery that large; that case was not tested.

## Results in a cluster

Single runs. [runs-0.1.0.md](runs-0.1.0.md#import) has those of `import`.

| Figure | Before | After |
| --- | --- | --- |
| Server CPU per event at 250,000/s; scale 1, 15 storage nodes | 23 µs | 16.9 µs (`64dfc52`) |
| Bytes per edge as that load ends | 65 to 71 | 51.9 |
| 1,000,000 events/s offered beside 40,000 queries/s, same cluster | at most 935,000 in an earlier sweep | 846,000; the busiest storage loop was at 86% |
| The same at scale 0.7, with 20 storage nodes, 4 gateways and 3 sequencers, pinned | not run | all of them; 9.5 µs per event; query p99 0.9 ms (`d8c57b2`) |

The last two runs lasted 10 and 12 s, and their answers were not checked. The last one had 55 bytes per edge as its load
ended. The commits include changes to the read path, so the gains are not those of this entry alone.

## Restarts

One replica with 6.7 million nodes and 378 million adjacency entries: a checkpoint of 6.7 GB and 258 MB of WAL, which is
what a load had left two minutes after its end. The page cache was cold. Single runs, in seconds.

| Version | Checkpoint | Replay | Until serving |
| --- | --- | --- | --- |
| Before (`1e556e8`) | | | 47.8 |
| Reading, building and page faults in a pipeline of workers | 20.6 | 14.8 | 35.6 |
| Page faults in batches of 32 MB; prepared memory and no old versions in the replay | 11.5 | 15.8 | 27.7 |
| Prefetching the hash directory and the slab header (`9d55bd4`), three runs | 7.1, 7.5, 8.8 | 6.8, 7.6, 10.3 | 14.2, 15.4, 19.4 |

The last change cannot explain the faster load of the checkpoint. The second and third rows ran under a profiler, and the
cost of a fault depends on the host's state, so differences of this size are partly noise.

- **Page faults were most of the load**, not parsing: two thirds of its CPU samples. So I did not build a parallel parser.
- My first pipeline used only two cores. Each region had its own `mmap`, which merges with its neighbor and so waits for
  the faults of the other threads.
- **The WAL is bounded by replay time.** It had reached 1.9 GB because a checkpoint of 7 GB took 220 s at the rate limit.
  Above `checkpoint_max_wal_bytes` a checkpoint now ignores all limits. Replay ran at 16 to 38 MB/s at this size, so the
  default of 384 MiB takes 11 to 25 s.
- **Replay** runs on workers, one partition each, and leaves out sweeps: it used to visit the whole partition once per
  replayed retention period.

Not solved: during a bulk load into a partition of this size the WAL still reached 2.6 GB, and it was 0.8 GB half a minute
after the end. A restart then takes up to minutes. Checkpoints written back to back also slow such a load.

## Tests

The model test of the partition draws increasing edge ids for half of its seeds, and the simulation does for half of its
`SENT` events; it also draws `checkpoint_max_wal_bytes`. Its partitions are too small for prepared memory, which a
storage test with a checkpoint of over 12 MB covers.
