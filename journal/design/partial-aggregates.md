# Partial aggregates

The totals and the thresholds below were later [replaced](vectorized-folds.md).

## Problem

[Totals](lists-in-time-order.md) serve counts and sums of plain properties, with a filter on one `bool`. A null in that property,
a string filter, a division or `stDev` made a query scan its window: 100 to 640 ms on 3 million edges. A whole checkout has 500 µs of CPU.

## Options

The largest list has 5 million edges and takes 20,000 events/s, half of them at random positions. Evaluating a row costs about
0.1 µs. Only the last option was built; the figures of this table are estimates.

| Option | Per update and aggregate | Verdict |
| --- | --- | --- |
| A state per subtree, which a write invalidates | 13 µs, for a block and its path | A read 30 ms behind finds 300 changed blocks: 4 ms. |
| The writer evaluates every expression | 0.3 µs | Users' expressions would run in apply. |
| One sliding state per window | 0.3 µs | No `min` or `max`, and no window that is a parameter. |
| **States of key ranges, which reads update from a log of changed rows** | Under 1 µs | A read also scans half a tile at each end of its window: about 15 µs in all. |

## Design

`src/graph/partials` knows no expressions: a scan has an `EdgeFolder`, which `StageFolder` implements. A *tile* is the aggregate of a key range of two or more
blocks, exactly as a scan at one epoch sees it. A scan reports the tiles inside its windows and visits all other rows as before. Its cursor is still a key, and no stage changed.

| Trap | Solution |
| --- | --- |
| An older epoch | Tiles follow the newest epoch that was *read*. An older read reverts the log, which keeps up to 2 s. |
| Deleted neighbours | Their rows enter the log at the tombstone's position. The neighbour index finds them, or a Bloom filter per 32 blocks. |
| Expiry | The TTL is one more window. The sweep leaves no undo record, so a change of an expired row discards its tile. |
| Floats | Sums and squares are fixed-point numbers of any width, so subtraction is exact. Sending moments needs cluster version 4. |
| `min`, `max` | A state counts the occurrences of its extreme. Removing the last one discards the tile. |
| Errors, infinities, long strings as extremes | A tile with such a row is scanned, so only the pipeline raises errors. |
| `p.id <> $id`, matched edges | A lookup, and a subtraction from the result |
| A parameter that differs in each query | Tiles are built from the second recent scan with the same key; from the fourth if the scan runs in batches. |
| A first query that times out | Tiles stay, so the next query continues. |
| Failover | A gateway copies 1 in 256 of these reads to the other replicas. |
| Schema changes, splits | A range tombstone discards the tiles. The split is part of their key. |
| Memory | At most half of a partition's size, or 8 MiB, within the cache budget. Tiles that no read has used since the horizon are freed. |

Expressions get tiles from 4 blocks. Plain properties, which scan 20 times faster, get them from 16,384 edges.

## Measurements

One replica with one list of a million edges over 30 days, random updates, and 50 node deletes/s beside them. Median latency of a Python HTTP client in ms, and
the CPU time of all server processes per query in µs. These are single runs of 1.5 s on 3 CPUs of a busy machine, so only large ratios mean anything. The CPU time
includes HTTP and the wake-ups at 500 queries/s; the aggregate's own share was not isolated.

| Query | Window | Updates/s | Before, ms | After | Before, µs | After |
| --- | --- | --- | --- | --- | --- | --- |
| String filter, `avg` of a quotient, `stDev` | 1 hour | 0 | 0.77 | 0.66 | 540 | 445 |
| | 1 day | 0 | 38 | 0.58 | 16,100 | 333 |
| | 28 days | 0 | 368 | 0.58 | 308,000 | 345 |
| | 28 days | 2,000 | 392 | 0.67 | 399,000 | 356 |
| | 1 hour | 20,000 | 0.92 | 0.77 | 618 | 476 |
| | 1 day | 20,000 | 62 | 0.75 | 21,800 | 443 |
| | 28 days | 20,000 | 442 | 0.69 | 373,000 | 419 |
| `p.id <> $id`, `avg` of a `CASE` | 1 day | 0 | 9.1 | 0.65 | 8,500 | 386 |
| | 28 days | 0 | 216 | 0.55 | 220,000 | 347 |
| | 28 days | 20,000 (before: 16,000 reached) | 362 | 0.79 | 324,000 | 357 |

The query that builds the tiles of 28 days took 200 to 290 ms, no more than the scan.

## Not reached

- The totals stay. They are ready for a first query and after a restart, which tiles are not, and a profile of the production workload
  gave them 1.8% of apply.
- The log holds 32 bytes per edge and at most 16 MiB. At 20,000 updates/s, a query that paused for about 8 s rebuilt its tiles.
- These still scan: a window on a list whose key order is unrelated to time; an expression that reads the current time, unless
  the planner makes it a range; keys with more than a few dozen groups per 32 blocks; an epoch older than the log.
- The latency during a failover was not measured.

## Tests

`tests/queries/partial_aggregates_test.cc` compares random queries with plain scans at new and old epochs, under updates, deletes, node deletes, expiry, TTL changes,
splits and restarts, also between the slices of a query. It requires answers from tiles in each situation. 328 seeds passed.
`concurrent_fold_test.cc` runs three readers beside a writer; it passed 20 runs under ThreadSanitizer.
