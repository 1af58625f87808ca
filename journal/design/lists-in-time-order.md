# Lists in time order

## Problem

A list was ordered by edge id and neighbour. With UUID ids every block spanned all times, so any window on a hub was a
scan: 14 ms for 5 s of a merchant with 1.26 million payments, and 29 ms for a sum over 10 minutes. The
[sketches](hub-windows.md) that hid some of this were built by reads, which kept threads from sharing a partition. They are
deleted.

## Order

Only the last option was built; the other figures are estimates.

| Option | Verdict |
| --- | --- |
| Keep the id order, and add a covering copy in time order | About 30 bytes more per half-edge, with its own versions. |
| Reorder a list when it becomes long | Replicas would switch at different moments, and a cursor must work on all of them. |
| Time order for every edge | Sequential ids would pay 9 bytes and a second descent for an order that they already have. |
| **Time order for each edge whose id is a string or beyond ±2^40** | A function of the edge alone. Blocks of small ids keep their format. |

The time became the first field of the key. An update of the time is a delete and an insert, so undo chains, splits and
cursors needed no new logic. Ids that embed a clock are wide too, and pay for an index that they hardly need; branches now
keep id ranges, so that a range of such ids still skips blocks.

The id index maps 24 bits of the id's hash and 16 of the neighbour's to the time, and the row confirms the match. It is an
`EdgeTree` itself, so it gets bit packing, prefetching and compaction without new code: 9.3 bytes per entry, with branches. I
wanted one index for lookups by id and by neighbour. With interleaved hashes, each lookup would take hundreds of seeks or a
scan of 1/256 of the index, so only very long lists get a second one, of 6.5 bytes per entry.

Small random ids cannot be told from a counter by looking at one edge. For those, and for types without ids, a replica adds
an index from time to key when a long list's blocks overlap. The scan stays in key order, so replicas need not agree.

## Totals

A branch holds a vector of integers per child. A float is added as 32-bit digits of a fixed-point number without carries, so
a delete subtracts it exactly. Minimum and maximum cannot be subtracted; they use the ranges as before.

| Trap | Rejected | Chosen |
| --- | --- | --- |
| A read at an older epoch | Descend into changed blocks: about 300 of them at 30 ms and 20,000 updates/s. Versioned branches: several records per update. | A sequential log of the list's changes, reverted at about 15 ns each |
| A deleted neighbour | Look up all pending tombstones in each read: 3,000 at 50 deletes/s | Maintenance purges its rows at once through the neighbour index; a read looks up only the tombstones since |
| An expired edge | | The TTL is one more bound of the window |

Every node delete costs one lookup per list with totals, which set the minimum length: 16,384 edges are scanned in about
0.1 ms.

## Measurements

The host had 32 cores and a load average of 60 to 130. Unchanged code varied by a factor of two between runs, so only large
ratios mean anything.

`partition-bench --profile production --scale 0.25 --partitions 15 --hub-owner --seconds 70`: a hub of 1.26 million edges
under 20,000 updates/s, read at an epoch that is 60 ms old. Both versions gave the same counts. "Before" has neither
sketches nor dictionary strings.

| Read | Before | After |
| --- | --- | --- |
| Declined payments of 5 s, and of the future | 15 ms | 0.18 ms |
| Count and sum of 10 minutes | 31 ms | 25 µs |
| The same at an epoch that is 2 s old | 39 ms | 1.0 ms |
| The same at one that is 60 s old, beyond the log | 1,037 ms | 711 ms |
| The 544 payments of one card | 12 ms | 0.43 ms |

One partition with only a hub of 5 million edges, the same update rate and 50 node deletes/s; CPU time:

| Read | 30 ms old | 2 s old | 6 s old | Roofline |
| --- | --- | --- | --- | --- |
| Count and sum of 2.3 million edges | 16 µs (44 µs cold) | 1.0 ms | 3.0 ms | Two blocks and eight branches, a few µs |
| Distinct neighbours of a minute, 238,000 | 11 ms | 17 ms | 29 ms | Reading 11 MB of rows, about 1 ms |

Counting a window in the past on a hub of 1 million edges with `int` ids, in µs. With sketches, on a quieter host, random
ids took 230, 335 and 1,405.

| Ids | 10 edges | 1,000 | 50,000 |
| --- | --- | --- | --- |
| Sequential | 6 | 4 | 87 |
| Random, 64 bits | 4 | 6 | 140 |
| Random, 32 bits | 16 | 1,486 | 6,136 |
| Sequential, with 1% of the times up to 3 hours ahead | 11 | 498 | 2,817 |

## Cost

- A record of the production stream takes 4.5 instead of 3.0 µs on the hub's partition, and one of the load 4.2 instead of
  4.0 µs (`--scale 0.06 --partitions 6 --flagged-accounts 1000`, both versions at once). An update descends two trees, and
  an insert or a delete three.
- The standard profile executes 9% more instructions in apply and 11% more in reads (callgrind). That includes dictionary
  strings and the new tombstone set. Its memory grew by 0.4 bytes per edge.
- The production graph takes 95 to 98 bytes per edge before versions. Indexes and totals are about 14 of them.

## Wrong guesses

- A distinct count by repeated branch-free passes over one table took 68 ns per row, because every access missed the cache.
  Dividing the neighbours into 64 parts first made the whole read three times faster.
- Full blocks of these rows exceeded the largest slab class and went to `malloc`. A block is now also limited in bytes.
- The neighbour index locates a row only by its time. If all times are equal, each node delete scanned the list. The purge
  now leaves such a list to the sweep.

## Not built

Counting the edges that are their neighbour's newest would make a distinct count one more total, for windows that are open
toward the future. Every insert and delete would then have to find the neighbour's previous edge.

## Tests

`time_order_test.cc` compares scans, sums and distinct counts at random epochs with a reference, and resumes each scan on two
replicas that differ in maintenance and restarts. It also bounds the work of each kind of read, and loads a version 1 list in
the old order. The partition model has wide ids in every other seed. Both found that merging two blocks lost the totals of one.
