# Resident memory at the end of a load

## Problem

When a scale-1 load ended, the storage processes held 52 bytes per edge (18 processes) or 53 (180), against a target of 48.
The measurement counts their private resident pages, and the program once; sequencers and gateways are not included.

## Where the bytes were

The first three rows are from `partition-bench`, for one of 60 partitions. The last column is from the metrics of 180
processes after one load over HTTP, whose total was 46.2.

| Part | Before | After | After, in the cluster |
| --- | --- | --- | --- |
| Blocks, branches, node records and hash segments, rounded to their size classes | 42.3 | 39.2 | 39.5 |
| Free space in slabs, and the huge page that is prepared ahead | 2.9 | 2.5 | 3.1 |
| Undo log | 3.1 | 0.2 | 0.3 |
| Indexes | under 0.1 | under 0.1 | 0.04 |
| The process; an empty one has 1.9 | about 4.7, the remainder | | 3.3 |

By calculation, the 39.2 are about 29.5 of rows, 3.3 of block headers, 1.6 of list entries, 2.2 of other node bytes and hash
slots, which leaves 2.6 for branches, rounding, insert epochs and replicated properties. String neighbours are 11 of the 29.5.

## Changes, each with its own gain

| Change | Bytes per edge |
| --- | --- |
| Insert epochs instead of undo records (below) | 2.9 fewer of versions, and 0.5 more in blocks until the sweep |
| No descriptor for a neighbour that needs all its bytes, or for ids that are all 0. The neighbour begins the row, so no padding precedes it. | 3.1 together with the next row |
| A node's header has 40 bytes, not 64: only a deleted or recreated node stores its delete position and its predecessor | 0.9 by calculation |
| An append ends a block when it fills a size class. 128 rows of 18 bytes had taken the class of 2,512 bytes; 127 fit into 2,336. | 0.5 |
| Compaction between sweeps (below) | 0.5 at scale 1; 0.9 to 2.1 in shorter loads |
| jemalloc returns a storage node's free pages after 1 s, not 10 s | 1.8 at scale 0.1 on 6 partitions, where a replica loads ten times as fast; not measured alone at scale 1 |

Reads did not change beyond the noise. In two simultaneous runs of `partition-bench`, before and after, a card's devices
took 206 and 177 ns against 166 and 172 when prefetched, and 645 and 409 against 509 and 484 alone. Apply took 1,122 and
874 ns against 1,035 and 877.

## Inserts without increasing ids

An insert into a type without ids had an undo record of 19 bytes, which said only that the key did not exist before.

| Option | Verdict |
| --- | --- |
| A record with the row's index, of 6 bytes | Every purge, split and merge would have to rewrite it. Not built. |
| A record with a prefix of the key, of 8 bytes | A split can fall between two rows with that prefix. Not built. |
| **A column with the epoch of the insert** | Chosen. It is bit-packed like any other, so it takes one or two bytes, and a read applies it as a filter. |

A single insert into an old block would make all its rows pay for the column, and would encode them again. So only a new
list gets the column, and the sweep removes it from a block once the horizon has passed all its values. Both forms are
correct for any insert, so replicas may choose differently; the digest and checkpoints leave the column out.

A split after an append had assumed that the newest undo record is the appended row's. That no longer holds for a block
that was merged from one with insert epochs and one with undo records. I found this by reading, and
`AppendWithInsertEpochKeepsUndoRecordsOfMergedBlock` fails without the fix.

## Compaction between sweeps

A load that is shorter than the retention period has no sweep, and ended with 5.2 bytes per edge of slack. I expected
the holes among the growing payment lists. Most were in the classes of 40 to 104 bytes instead: the last file gives nearly
every node another list, so the records move up together, and the few that stay keep every slab alive.

A pass now moves nodes and single-block lists out of sparse slabs, without reading rows.

| A pass starts when the fragmented bytes have grown by | Graph, in three loads | Time, as a share of apply |
| --- | --- | --- |
| Never | 42.6, 42.8, 42.1 | |
| 1/64 of the graph and 128 KB | 40.5, 40.9, 40.3 | 4% to 8% |
| **1/64 and 1 MB** | 40.5, 40.9, 41.2 | 2% to 4% |

With 1/128 and 512 KB, four of five other loads ended at the same size, for twice the time. What remains is about one slab
per size class, and the unused part of the last huge page. In `GrowingListsReuseMemoryWithoutSweep`, whose lists all grow in
step, the arena has 17 MB instead of 55.

## Not taken

| Option | Why not |
| --- | --- |
| 80-bit keys for string ids | 1.9 bytes per edge by calculation, for 65,536 times the risk that two nodes collide. |
| Rows that end at any bit | About 1 byte per edge by calculation, but an insert could no longer be a `memmove`. |
| One jemalloc arena | 0.2 bytes per edge when idle, and nothing as the load ended. |
| No free pages and no thread cache in jemalloc | 3.3 more than the 1 s setting at scale 0.1, for 12% more CPU time on storage. |

## A misleading figure

One import ended at 44.8 bytes per edge. Its CSV files were 14 minutes old, so nearly half of the `SENT` edges had passed
their TTL, and the sweep had removed them. With fresh files the figure is 46.7.

## The production profile at its peak

Two servers with 30 replicas each have the same shape as the benchmark's six: `--profile production --scale 0.25 --seconds 15 --replicas 1 --storage-nodes 2`.
On a busy machine they had 106 to 107 bytes per edge after the load, and 139 to 140 after 20 s of events. The arenas' figures are from the metrics, and the heap's from
jemalloc's profile of the server with the largest merchant. The last column is calculated, for 60 s of versions.

| Part | Scale 0.25 | Scale 1 |
| --- | --- | --- |
| Used in the arenas | 86.6 | 83, without the added accounts |
| Free in the arenas: about 4 MB per replica | 8.0 | 2 or more |
| Undo logs | 9.7 | 7 to 9 |
| Replicated values; property indexes | 7.8; 4.7 | 2.0; 1.2 |
| `RowChangeLog`: 120 bytes per change of a row of about 55 | 3.3 | 0.8 or more |
| Repeat indexes | 2.0 | 1.7 |
| Logs of removed index keys | 1.0 | 0.7 |
| Queries, TLS, epoch states, `ListIndex` objects and other heap | 7 | 2 |
| The remainder: the program, stacks, the allocator's free pages, and growth after these samples | 9 | 2 or more |

A walk of the 87.4 used bytes of a server that had loaded its checkpoints:

| Part | Bytes per edge |
| --- | --- |
| Rows; of those, the two copies of a UUID | 59.2; 28.7 |
| Block headers; rounding to size classes | 6.1; 2.7 |
| Id indexes; neighbour indexes | 6.2; 1.8 |
| Branches' ranges; their children | 2.5; 0.8 |
| Node records; hash segments | 6.6; 1.4 |

I expected one large item in the heap. There is none, and **the target of 96 stays missed**: the column for scale 1 adds up to at least 102, and was not measured.

The repeat index's leaves doubled at their first insert. They now grow by 16 values, which saved 0.9 bytes per edge in `apply-bench` (135.8 to 134.9, one run each).
Their share of its samples stayed at 1.3%. The two servers then had 136 in one run, with other changes of the same day.

| Not built | Estimated gain at scale 1 | Why not |
| --- | --- | --- |
| A UUID's second half under one endpoint only | 7 | The only item that comes near the target. It changes checkpoints, and reading an id from the other end needs a round. |
| No ranges for text columns | 1.5 | They prune a filter on a rare value. |
| Three tag bytes fewer per undo record | 0.5 | More branches in apply and in old reads. |
| Removed keys for 5 s instead of the retention | 0.6 | An older read of a hub's edge by id would scan the list. |
| Slabs that the replicas of a server share | 1.5 | A replica's arena is freed and absorbed as a whole. |
