# Replicated indexes and tombstones at full size

## Problem

Each of 180 replicas received, logged, applied and stored every replicated value, as a node record of at least 64 bytes behind
a filter of fixed size. With 1.4 million flagged accounts the index exceeded its budget and was demoted for good.

## Sharing the copy

| Option | Verdict |
| --- | --- |
| A compact copy per replica | Not built: 90 MB times 30 replicas, and 180 applies per update. |
| A pseudo-partition with its own checkpoint and subscription | Not built. A replica that moves or restarts needs the copy at exactly its epoch, so every recovery path would have to align two checkpoints. |
| One store that merges checkpoints of any epochs | Not built. Replay would insert versions between existing ones. |
| A copy per loaded checkpoint, dropped once another covers the replica's epochs | Chosen. No recovery path changed, and 0.1.0's checkpoints and WAL load through the same code. |

The price is that every checkpoint still holds all values, about 20 bytes each.

The first plan made the partition that reaches an epoch first its only writer. That partition can be dropped in the middle,
and partitions are applied in parallel. The copy therefore counts the epoch's applied changes, and any partition continues
from the count.

The table stores each value's epoch in its slot: 24 bytes instead of 16. Without it, every insert needs an old version, which
is 85 bytes per value for a minute after an import. Readers take a leaf latch that writes only their own cache line. The
writer takes it outside the partition's latch, because it may wait for a preempted reader of another partition.

## Promotion

Existing values must reach all servers in the log's order. The copy could ignore a late value for a node that has changed, but
it would have to keep and checkpoint a marker for every cleared value. Instead the leader removes from each page the nodes
that changed since it was read. Every logged value is then true, so failover needs no state.

Sizes, reads and updates are measured. Their weights, 1 µs per update and server and 2 µs per remote read, are estimates. First
values do not count as updates: otherwise an import would demote every index just before the queries start.

## Tombstones

They stay per replica. A tombstone's meaning depends on its position among the partition's own edge writes of the same
epoch, so a shared one would need an ordinal on every record.

1. Appending, and inserting 32 at a time into the B-tree, was a wrong guess: slower than before, with twice the memory.
2. A table of 4-byte indexes into the appended sequence replaced the tree, except for repeated keys.
3. A profile then showed 28% in that table's cache misses. The slot is now prefetched, and growth reads the sequence in order.

## Measurements

60 partitions with 3 replicas on 6 storage nodes of one host, whose load average was 25 to 100. Each figure is the CPU of all
processes in µs per event, over 100,000 events sent through HTTP in batches of 10,000. Compare within a row: the first build
also lacks other changes of the same period.

| Build | Runs | New edge | Indexed update | Node delete |
| --- | --- | --- | --- | --- |
| A copy per replica | 2 | 40, 45 | 217, 224 | 230, 244 |
| Shared copy, tombstones 1 | 2 | 17, 25 | 39, 29 | 270, 301 |
| Tombstones 2 | 2 | 24, 25 | 48, 37 | 129, 135 |
| Tombstones 3 | 3 | 24, 16, 18 | 23, 20, 24 | 73, 68, 64 |

An indexed update fell from about 5 times a new edge to between 0.9 and 2.3. A node delete fell from 5.6 times to between 3.0
and 4.1, which misses the target of 2. What remains is 0.37 µs in each of 180 replicas; the target needs 0.2 µs, or a shared
tombstone.

`scripts/bench --scale 0.02 --replicas 1 --storage-nodes 3`, single runs with no wrong answer. The production profile has 1.4
million flagged accounts at this scale too, and four more templates in its mix.

| Profile | Sub-requests per query | Rounds | Resident memory |
| --- | --- | --- | --- |
| Standard | 2.49 | 2.05 | |
| Production, a copy per replica, older gateway | 3.90 | 2.54 | 6.3 GB |
| Production, shared copy | 2.43 | 1.96 | 1.4 GB |

## Memory of a restart

At first a restarting server held one copy per replica until its replay ended, so it needed more memory than it had while
running. Replicas now share from the moment they are loaded. If all checkpoints might not fit at once, each is loaded when
the replay passes its epoch. Always loading in turn was rejected, without a measurement, because it gives up parallel loads.

With 24 replicas and a 30 MB index, resident memory peaked at 329 MB (one run, sampled twice a second); 24 copies alone would
be 720 MB. Mapped memory still reached 800 MB, probably because the loader threads' freed heaps stay mapped. So under
`RLIMIT_DATA` the restart failed with about 120 MB of headroom, which is below the reserve, and passed with 1 GiB.
