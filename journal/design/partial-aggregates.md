# Partial aggregates for any filter and expression

## Problem

The totals of a long list covered only shapes that had been added by hand. One null, a string filter, a division or `stDev` scanned the whole window.
In the [checkout profile's baseline](benchmark-checkout-profile.md), every checkout of the largest merchant timed out.

## Design

| Question | Decision |
| --- | --- |
| What is stored | For one list and one shape, the aggregate of each *tile*, a key range of a few blocks, under a tree of merged aggregates (`graph/partials`). The tree is independent of the list's own, so block splits do not affect it. |
| What a shape is | The deterministic filters, grouping keys and aggregate arguments behind a stage's last expansion, with the values of their parameters. Time bounds and the start node are not part of it. |
| Who updates it | Readers. The writer only logs copies of the changed rows of lists that have tiles. A read subtracts each old row and adds the new one, so its cost follows the update rate. |
| Exact floats | Sums and squares are fixed-point numbers (`FixedPointSum`), from which an addend can be subtracted. The removal of a tile's only minimum or maximum invalidates the tile. |
| Older epochs; `p.id <> $payment` | The merged result is corrected from the log, which keeps 2 s; an excluded edge is subtracted. |
| Deleted neighbours | Their rows enter the log at the tombstone, through the neighbour index or a Bloom filter per segment. |
| Errors | An edge whose evaluation fails is in no aggregate. The scan visits it, and raises the error only if it matches. |
| Parameters that never repeat | Tiles are built from the second scan of a shape, or the fourth where a scan in batches is possible. |
| Cold replicas | A gateway copies one in 256 such reads to the other healthy replicas, and ignores the answers. The tiles of a query that timed out remain. |
| Memory | Tiles grow within the cache priority of the memory budget and half of the replica's graph memory. A shortage discards them. No checkpoint has them. |
| Mixed versions | The fold is not part of the plan's hash, so each storage server decides by itself. |

The first proposal was to keep states in the list's own branches and to recompute each invalid block. It was not built, so it has no figures.

## Measurements

One hub has 1,000,000 edges with string ids over 30 days, on one replica. Updates hit random edges, and 50 neighbours are deleted per second beside them.
These are single runs over HTTP on a busy machine. Each cell has the median latency in ms, before and after.

| Query | Updates/s | 1 hour | 1 day | 28 days |
| --- | --- | --- | --- | --- |
| A string filter; `count`, `avg` of a quotient, `stDev` | 0 | 0.77; 0.66 | 38; 0.58 | 368; 0.58 |
| | 2,000 | 0.90; 0.55 | 53; 0.78 | 392; 0.67 |
| | 20,000 | 0.92; 0.77 | 62; 0.75 | 442; 0.69 |
| An excluded id; `avg` of a `CASE` on two properties | 0 | 0.78; 0.63 | 9.1; 0.65 | 216; 0.55 |
| | 2,000 | 0.92; 0.84 | 11; 0.80 | 329; 0.71 |
| | 20,000 | 0.86; 0.69 | 14; 0.79 | 362; 0.79 |

The first read of 28 days took 196 and 225 ms. One first read after a pause of several seconds at 20,000 updates/s took 289 ms, probably because the log had passed its limit.

## Tests

`EqualPlainScansInRandomHistories` compares folded and plain scans, `PartialAggregateCostTest` bounds the work and the memory, and `ConcurrentFoldTest` runs readers beside a writer.
A model tester [checked them under faults](independent-check-of-aggregates-and-budgets.md).

## What remains

- The branch totals were not removed, so apply still maintains them.
- The [sliding windows](distinct-neighbors.md) of distinct counts keep a second log of the same changes.
- The p99 after a failover has not been measured.
