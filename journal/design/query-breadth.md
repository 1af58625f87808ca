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

Five of the 37 queries [lost to PostgreSQL](runs-0.3.0.md). Times are of the storage side in `query-bench`, on 3 million edges in 8 partitions of one server.
The machine was busy, and equal runs differed by up to a third. The counts are exact.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| The edge id bounds the ties; a sample chooses the direction; a scan takes a new bound after a few blocks | `hub_latest_transfers` | 210 rows, 73 to 99 µs | 102 rows, 20 µs |
| The best value of the filter has a pass of its own | The same | 102 rows, 20 µs | 10 rows, 8.9 µs |
| A wide index range uses the label scan's prefilter, which now tests `IN` and decodes a node once | `customers_by_country` | 29 ms | 12 ms |
| OpenSSL hashes the bearer token, instead of libsodium | Every request | 350 ns | 112 ns |

The parts of the first and the third row were not timed apart. Without either of its two rules, the third visits as many nodes as before.

**Ties.** `ORDER BY t.day DESC, t.id LIMIT 10` has 100 edges on its best day, spread over 281 blocks. The bound on the day skips no block, since each spans nearly all
days. [An earlier entry](pipeline-split.md#what-still-loses) concluded that this needs a second copy of the list. But once the sink's worst row has the best value
that the filter or the list's ranges allow, only a lower id can replace it, and the list is in id order. A scan in that order then ends after a tenth of the list.

That order is the worst one for values that increase with the id. So 16 values of the first block and 16 of a late one decide. The branches' ranges would be cheaper, but
two outliers would make an increasing column look random. Replicas have different blocks, so the cursor carries the choice.

The remaining 102 rows were those that enter a heap of 10 before the best day fills it. The first pass reads only that day, and the second the others, which
its bound usually excludes. If the day has too few edges, the list is read twice; so two passes need an estimated 24 edges per value.

Without enough ties, without the id as the second key, or on a list in time order, a top-k by an unordered property still tests every edge, at about 2 ns each.

**On a cluster**, in µs of server CPU per query with 512 queries in flight (fewer for the scan), from up to three runs on 8 shared cores:

| Query | PostgreSQL | b49d1c7b | After |
| --- | --- | --- | --- |
| `hub_latest_transfers` | 44 to 51 | 137 to 147 | 30 (one run) |
| `customers_by_country` | 28,000 to 32,000 | 36,000 to 37,000 | 15,000 to 21,000 |
| `top_counterparties` | 18 to 27 | 13.5 to 14.4 | 11.5 to 13.6 |
| `round_trips` | 27 to 35 | 13.8 to 16.0 | 15.0 (one run) |
| `account_summary` | 32 to 40 | 14.6 to 16.4 | 14.8 (one run) |

The last three need 4 to 6 µs for their plans. The rest is HTTP, TLS and the kernel, with a flat profile, so no planner rule can change their ratios.
Their servers used about 4 of the 8 cores. Whether the driver's four threads or the latency limit cost them their lead in the earlier run was not found: it needs an idle machine.

Prefetching a label scan's next hash segment, and inlining a node's checksum, changed nothing beyond the noise (f7e03a9b). The scan waits for the nodes' cache lines.

`scan_bounds_test.cc` compares each rule with the plan that has no bounds and prefilters, also at an old epoch and across pages. It found each of five planted defects.
