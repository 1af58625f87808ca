# Queries of other shapes

## Problem

On twenty queries of a banking schema, throughput was only 1.24 times PostgreSQL's. I wrote twelve
more with SQL counterparts, and 33 spellings that a user might try, and looked for queries that read
far more than they return.

Figures are from `query-bench` on 3 million edges in 4 partitions, as CPU time of both sides per query.
They are single runs on a busy machine, where equal runs differ by up to 50%; the counts are exact.

## What the sink needs, pushed to the scan

| Mechanism | Query | Before | After |
| --- | --- | --- | --- |
| An expansion whose rows are only counted adds up whole blocks | Degree of a hub of 36,000 edges | 1,333 µs | 66 µs |
| The worst row of a full top-k becomes a filter of the edge scan | A hub's 10 latest transfers | 17,478 edges, 1,966 µs | 203 edges, 165 µs |
| The same for an index, read from the better end | The 10 riskiest customers below a bound | 44,951 µs | 90 µs |
| A sub-request with all rows of a grouping also selects the best groups | A hub's top senders | 26 KB, gateway 319 µs, storage 431 µs | 94 bytes, 8 µs, 524 µs |
| A scanned node, or one whose degree was just read, is expanded at once instead of being queued; a scan prefetches the next nodes' lists | Volume by day over all edges; triangles | 180 ms; 48 µs | 113 ms; 35 µs |

The sort bound alone fails for the commonest case. Times grow with the edge id, so a scan for the latest
edges would improve its bound with every row. A reverse scan would need a second cursor and a second
merge with the undo records. Instead the last two blocks are read first, as an id range, and then the
rest; the id is part of the cursor, so another replica can continue. In descending order null comes
first, so the bound must accept null, and the branches' ranges can then skip nothing unless the query
has a range of its own.

Selecting groups on storage unloads the gateway but not the hub's owner, which is the limit. That
query remains one core against PostgreSQL's eight until the hub is large enough to be split.

## Spellings

| Spelling | Before | After |
| --- | --- | --- |
| The key is in the second of two `MATCH` clauses | 1,800,005 edges, 103 rounds | 6 edges, 2 rounds |
| The key is in `WITH ... WHERE` | 300,000 edges | 1 edge |
| `a.id = 1 OR a.id = 2` | A scan, 41 ms | 0.2 ms |
| `WHERE (a)-->(b)` as the only link to `b` | A scan, 357 ms, 15 rounds | 0.2 ms, 1 round |
| `WHERE x IN nodes`, `WHERE x = a` | A scan, 25 and 14 ms | 1.3 and 0.1 ms |
| Increasing days along 2 to 6 hops | 1,185,556 edges | 2,953 edges |
| All paths of up to 6 hops between two keys | 17 MB, 46 rounds | 1.1 MB, 9 rounds |
| A neighbour's property in a top-10 of 30,000 groups | 26 sub-requests, 26 ms | 5 sub-requests, 16 ms |
| `size([(hub)<--(b) \| b])` | 650 KB, 12 ms | 13 bytes, 0.3 ms |

A predicate moves to an earlier clause only if it compares a property with a constant. Any other might
fail, for example by dividing by zero, for a row that the clauses in between would have removed.

## On a cluster

The first twenty queries now average 1.44 times PostgreSQL, against 1.24. That comparison mixes two
changes: the cluster also has 8 storage nodes instead of 4, which doubles the cores of a scan and adds
sub-requests to short queries. `structuring_scan` rose from 0.52 to 1.12 and `hub_top_senders` from 0.15
to 0.29, while `triangle_cycles` fell from 0.78 to 0.63 and `beneficial_owners` from 1.86 to 1.18. The
twelve new queries average 0.99, and the worst of all is among them: `hub_latest_transfers`, at 0.04.

## Bugs that tests found

- The simulation's new top-k probes computed their expected rows per stream instead of over both, and
  failed half of all seeds. The fixed seeds of the unit tests had passed.
- With a reply's first 128 rows exempt from deduplication, `count(DISTINCT)` of two values exceeded
  the reply size that a test allows. The exemption is 32 rows.

## Left as it is

[hub-windows.md](hub-windows.md) and [scans-and-grouping.md](scans-and-grouping.md) later took up most of these.

- Node scans take 50 to 150 ns per node, because nodes are separate allocations in hash order, and
  properties are decoded row by row. Columnar node storage would be another store.
- Grouping 200,000 rows into 63,000 groups waits for cache misses in the table on both sides.
- `a.id = $x OR b.id = $x`, `r.id IN list` and the choice among label scans are not optimized.
- A window in the past on an edge type without increasing ids still tests every edge of a hub; see
  [tail-and-memory-tuning.md](tail-and-memory-tuning.md) for the cost of a second order.

## FalkorDB

Its load went from over 10 minutes to 26 s with `GRAPH.BULK`, plus 90 to 220 s for indexes. The first
attempt was no faster: the two kinds of `USED` edges alternate in the generator, which made one command
of every few edges. An index on the payments' time raised `merchant_card_testing` from 119 to 2,443
queries/s at scale 0.02, and left ingestion unchanged.

## Ties and value lists
