# Splitting the pipeline, and the queries that lose to PostgreSQL

The figures are of code that led to [commit 25a88fa](unreleased-work.md). The faster `group_table` was left out, because its result for equal values depended on the row order.

## The split

`Pipeline` interpreted operators, routed and deduplicated rows, scheduled queues, prefetched and paged. Now
`OperatorQueue` has one operator's rows and progress, `RowScheduler` chooses a queue and prefetches, and `RowForwarder`
encodes and deduplicates. The same change made simple comparisons, copies, single grouping keys and plain counts inline.

Instructions per query under Callgrind, `query-bench --scale 0.003 --servers 2 --queries 2000 --max-run-ms 999999`:

| Query | Before | Split and inlining | With the filter loop and top-k changes below |
| --- | --- | --- | --- |
| `ring_merchants` | 596,600 | 539,400 | 523,500 |
| `linked_accounts` | 167,000 | 161,800 | |
| `mule_chain` | 116,700 | 113,400 | |
| `device_velocity` | 55,900 | 55,200 | |

I had expected one large waste in `ring_merchants`. No function had over 9%: about 40% is the adjacency scan, 20%
grouping and 10% queues. A further factor needs operators that pass columns instead of rows.

## The breadth queries

Instructions per query on 0.3 million edges:

| Change | Query | Gain in the changed functions |
| --- | --- | --- |
| A block filter has a loop for consecutive rows, without index loads and shifts | `hub_latest_transfers` | 16,000 of 286,000 |
| A descending scan does not search a block that it reads whole | The same | 9,000 |
| A full top-k overwrites its worst row and sifts once | The same; `riskiest_customers` | 20,000; 9,000 of 149,000 |
| A short `IN` list of integers or short strings compares bits | `customers_by_country` | 9 of 51 million |
| A node's properties are read without bounds checks | The same | 5 million |
| They are decoded in one pass, and an index scan that reads the table tests each node once | The same | 7 million |

Instruction counts misled once. After the last change the time had not moved, and 60% of the samples in `get_property`
were at one copy of the result, which waited for narrow stores. With the result built in place, the query takes 1.9 ms
instead of 3.4 in `query-bench`, the best of three alternating runs on a loaded host.

On a cluster with 3 million edges it still took 110 ms, for under 40 ms of CPU. It starts as an interactive read,
because its plan has an index. The storage server moved it to the background, and then paused it for three quarters of
the time because an interactive read had arrived lately: itself. A read that moves now ends the pauses until the next
one arrives. The query then took 33 ms.

## What still loses

`hub_latest_transfers` asks for the ten latest of a hub's 36,000 edges by an `int` that is unrelated to their order.
PostgreSQL has a covering index on it; epochgraph tests every edge. I estimated that the window index, extended to
integers, would not help: 100 edges tie on the latest day, and 100 seeks cost about as much as the scan. It needs a second
copy of the list in that order. With a `timestamp`, and ids that are random or follow time, the list is in order already.

`customers_by_country`, and `riskiest_customers` on the small graph, take about as much CPU as in PostgreSQL, but a server
with 8 cores has 6 workers. Single runs on a host with a load of 45, in µs of server CPU per query:

| Query | PostgreSQL, 0.3 million edges | epochgraph | PostgreSQL, 3 million | epochgraph |
| --- | --- | --- | --- | --- |
| `hub_latest_transfers` | 25 | 61 | 52 | 126 |
| `riskiest_customers` | 44 | 48 | 256 | 79 |
| `customers_by_country` | 3,543 | 2,929 | 30,065 | 32,460 |

## The comparison

Each side counts with its fastest trial at p99 ≤ 10 ms; where PostgreSQL cannot meet that, its p99 is the limit. The
driver had two threads, and the short queries stayed near 260,000 per second with half of the server's cores idle. It
has four now. Measuring epochgraph once for all peers would save time, but was wrong: the event rate decides how many
edges a time window holds, and Neo4j's was a 28th of PostgreSQL's.
