# Aggregating a block column by column

## Problem

With [partial aggregates](partial-aggregates.md), a checkout still took about 3 ms of CPU, and the monthly features timed out. The first guess was split hubs, with one list per
partition. It was wrong: no merchant of the benchmark is split. The cost was the evaluation of one row at a time, at 200 ns or more: in every scan of a mid-sized merchant,
and in building the tiles of thousands of lists on three replicas.

Calculated for scale 1, with Zipf merchants:

| Lists | Number | Share of checkouts | Edges per checkout |
| --- | --- | --- | --- |
| 16,384 edges or more | 550 | 47% | Only the ends of the windows |
| Shorter | 39,450 | 53% | 2,000 for a month |

A row has about 40 bytes, so loading 2,000 takes 8 µs at 10 GB/s. At 10 ns per row and feature, the scans fit into 150 µs; at 200 ns they cannot.

## Options

| Option | Verdict |
| --- | --- |
| Tiles for every list | Most lists are read less often than the horizon moves, so their tiles would be built again and again. |
| Compile expressions to machine code | A large dependency, and milliseconds per new query. Not built. |
| **Interpret each operator once per block** | Speeds up scans and builds alike, with no state. |

## Design

A scan hands the matching rows of a block, with their old versions, to its folder. `VectorEvaluator` runs one loop per operator over at most 160 lanes, each with its own type.

| Trap | Solution |
| --- | --- |
| An error in a branch that the row does not take | The lane is marked unsupported, and `CASE`, `AND` and `OR` drop the mark as they would skip the operand. If a mark remains, the pipeline gets the block. |
| Strings, and all other functions | The ordinary evaluator, once per distinct cell if the expression reads one property |
| Exact float sums | Floats within 62 binary orders of magnitude add up as one 128-bit integer. |
| `p.id <> $id` | One comparison of the key column, and of the text for a match |
| Keys of the edge | Up to 16 groups per block |
| Which lists get tiles | Those on which a recent scan with the same key took 4,000 units of work, instead of two sets of thresholds on blocks |
| A cold build | A read that finds another thread building ends its slice instead of waiting. |

The totals in the branches are removed, which closes [CRASH-80](../bugs/CRASH-80-uncharged-totals.md). Their price: the first two counts or sums on a replica now scan the window.
Plans still mark `accepts_totals`, because 0.2.1 compares their hash.

## One log of changes

A sliding window now replays the log of the partial aggregates, forward or backward. That log has the rows of deleted neighbours, so the window needs no history and no tombstones,
and the writer tests no filter. It exposed [WRONG-82](../bugs/WRONG-82-joined-segments.md).

## Measurements

`scripts/bench --profile checkout --scale 0.5 --seconds 10 --query-rate 3000,9000`, beside 250,000 events/s on 32 cores; three alternating runs of `2c20fd56` and `67c5468b`.
The latter also has the executor's batches and query sets, so the gain of this change alone was not measured. During its third run the host withheld 99 CPU seconds, against 7 and 15 in the others.

| | Before | After |
| --- | --- | --- |
| CPU per checkout at 3,000/s, ms | 2.67; 3.07; 2.97 | 2.17; 2.27; 2.69 |
| p99 at 3,000/s, ms | 39; 201; 63 | 20; 20; 141 |
| p99 of the first measured second, ms | 97; 201; 168 | 18; 20; 20 |
| Answered of 9,000/s | 3,135; 3,234; 3,523 | 5,550; 4,937; 2,734 |
| Wrong answers | 0 | 0 |

Two single runs of later code, on 10 CPUs of a busy machine:

- At scale 0.25 with one replica, 1,500 checkouts/s and 100,000 events/s, a checkout took 1.7 ms. In a call-graph profile, folds had 237 µs and distinct counts 90 µs.
  91 µs of the folds applied logged changes, which follows the event rate: one core at the peak with three replicas.
- At scale 0.2 with three replicas, 600 checkouts/s and 20,000 events/s, the second in which a server was killed had a p99 of 16 ms. The worst, after its restart, had 36 ms.

## Not reached

Later work: [joined tiles](joined-tiles.md) and [replica warming](replica-warming.md).

- The target of 500 µs, of which 150 are for the merchant. See the profile above.
- A read behind the tiles' epoch reverts every later change, at about 0.4 µs each. In overload reads fall behind, and decoding and applying logged rows took about 6% of all samples.
  Aggregates of each epoch's changes would make that one merge per epoch.
- A kill at a high rate: at the tested 6,000/s the cluster was overloaded before it.
- Only reads keep tiles alive, also those of a stored query set. The other replicas get 1 in 256 of them.
- Distinct neighbours of a list below 16,384 edges are scanned.

## Tests

`BlocksEqualRowsForRandomExpressions` compares random expressions, with nulls, overflows and mixed types, against the pipeline at new and old epochs.
It and `EqualPlainScansInRandomHistories` passed 60 repetitions with different histories.
Later, three of four planted defects survived, because the pipeline's column batches had begun to use the same loops as the folds. The reference now runs without them,
and `BlocksKeepTheErrorsAndThePrecisionOfRows` has a case for each: two dropped errors and an inexact comparison.

`FoldsEqualBatches` required that a query's second run read no more edges than a scan, which the totals made true. That run now builds the tiles, whose outermost ones also hold
edges outside of the window (5,228 edges against 4,320). So the first two runs may read 1.5 times as many, and the third no more.
