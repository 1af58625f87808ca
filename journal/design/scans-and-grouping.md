# Scans, large groupings and OPTIONAL MATCH

## Problem

Label scans had a third to a seventh of PostgreSQL's latency but half its throughput, and `crowded_addresses` a quarter.
I then wrote five new queries with SQL counterparts, and 42 without, and looked for work that the result does not need.

Figures are from `query-bench` on 3 million edges in 8 partitions: CPU time of both sides per query, best of three runs.
The machine was busy, and equal runs differed by up to 50%, so only larger ratios count. Bytes and rounds are exact.

## Changes, each with its own gain

| Change | Query | Before | After |
| --- | --- | --- | --- |
| A label scan tests constant comparisons, and the filters of the next expansion, before it hashes, sorts and visits a segment's nodes | `unindexed_name_search`; `daily_volume`; `structuring_scan` | 17.7; 61; 71 ms | 13.6; 35; 32 ms |
| Those tests run 12 nodes behind their prefetches, and compare a string's first 8 bytes as an integer | The same | 13.5; 32; 30 ms | 5.4; 25; 21 ms |
| The edge id and the sort bound join those tests | `transfer_by_id`; the 10 largest transfers; the 10 largest balances | 64; 72; 16 ms | 16; 17; 6 ms |
| They prefetch the strings of matching edges | Volume by channel | 400 ms | 202 ms |
| A pattern of one edge starts at the end that it is grouped by | Accounts per branch | 61 ms | 0.3 ms |
| With that, groups of the scanned node finish in their partition | `crowded_addresses` | 105 ms, 2.9 MB | 21 ms, 493 bytes |
| The same before a filter or a second grouping | A histogram of degrees; accounts whose total exceeds a bound | 187; 264 ms | 84; 163 ms |
| Numeric properties are [folded in batches](hub-windows.md) | The second of those | 158 ms | 86 ms |
| `OPTIONAL MATCH` before an aggregation is planned inline | Count and sum of a hub's edges; companies by subsidiaries | 10.3; 46 ms | 0.1; 10 ms |
| A subquery's top-k keeps one heap per argument, also on storage | `COLLECT { ... LIMIT 3 }` at a hub | 24 ms, 318 KB | 1.5 ms, 126 bytes |
| A subquery starts at the node where its row is | `unrelated_recipients` | 4.4 rounds, 12 sub-requests | 3.0 rounds, 8.3 |
| The edge id can be the sort bound | A hub's 10 greatest edge ids | 1,381 µs | 13 µs |
| An index range that matches over a quarter of a sampled segment scans the table | `customers_by_country` | 32 ms | 27 ms, within the noise |
| A scan prefetches the list that a subquery read | The 10 highest degrees | 147 ms | 113 ms, within the noise |

Not timed: `STARTS WITH` now uses an index, and an ordered index scan takes its bound after 10 rows instead of 32.

The five new queries are the last of `epochgraph_banking.cypher`. Two of them led to changes above, `transfer_by_id` and
`customers_by_country`. The worst plans were among the other 42: `OPTIONAL MATCH` and `COLLECT` at a hub.

## Groups that finish in their partition

A shuffle among storage nodes would have spread any large merge, but needs a new exchange and a round. The common case
needs neither: if the scanned node is a key, all rows of a group stem from one visit. Whether they stay on that server
is known only at run time, since a hub may be split, a subquery may leave, or a page may end. So the server works in
batches of groups, and sends a batch as partial aggregates if any of its rows has left. The gateway receives both kinds
of record in one reply. A grouping by anything else still merges on one gateway.

## OPTIONAL MATCH without a test

As a subquery, its matches were collected into one list per row, on the gateway if they were many, and then unwound. The
list existed only to learn whether it was empty. If the next clause aggregates only values that are null without a match,
one additional row of nulls changes no aggregate and creates the group. So every row sends that row, and continues as an
ordinary `MATCH`. `count(*)` would count it, and keeps the subquery. The price is that equal arguments are no longer
expanded only once.

## On a cluster

The 32 earlier queries went from 1.25 to 2.70 times PostgreSQL's throughput with 3 million edges, and from 1.12 to 2.42 with
0.3 million. Much of that is not from this entry: the executor became cheaper at the same time, and the comparison now
colocates gateways with 7 pinned storage nodes. That layout alone, on the small graph in single runs, took
`account_summary` from 295,000 to 676,000 queries/s, `triangle_cycles` from 147,000 to 261,000 and `daily_volume` from
2,700 to 3,200, and cost the two hub queries a tenth. Against PostgreSQL, `crowded_addresses` rose from 0.26 to 2.37,
`daily_volume` from 0.47 to 1.73, `unindexed_name_search` from 0.71 to 4.16, `hub_top_senders` from 0.29 to 0.44, and
`hub_latest_transfers` only from 0.04 to 0.15. A first run of both sizes was ended by a time limit before it had printed
anything.

## What failed

- The first pipelined prefilter was twice as slow as none. g++ had removed the calls of a function that only
  prefetches, which a comment on `prefetch_bytes` already warned of.
- Prefetching all of a segment's records in one burst slowed unfiltered scans, by up to half. The burst overlaps with no
  other work.
- Behind a finished group, a long evaluation was forwarded to the gateway as a row of the wrong stage. Two changes had
  each passed their tests; a comparison of random queries between builds found it.
- Loading the hub of 1 million edges crashed in apply. A new varint reader loads 8 bytes at once, and the view of an
  undo record is longer than its mapping. No unit test had put a record at the end of a chunk with no mapping behind it.

## Left as it is

- A label scan costs 25 to 30 ns per node, and 70 to 85 if it tests the node's edges: one or two cache misses, and
  mispredicted loops over short lists. A row store reads a table sequentially.
- `hub_top_senders` takes 85 ns per row with a flat profile, on one core.
- `triangle_cycles` sends 36 pairs of neighbours, and needs 22 µs. A neighbour list would send less, for one more round.
- `a.id = $x OR b.id = $x`, `IN` on an edge's property, arithmetic on the filtered property, and a top-k behind
  `OPTIONAL MATCH` are not optimized.
