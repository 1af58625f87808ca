# Column batches

## Problem

The executor and its reads took 17 to 22 µs per query of the standard mix in `query-bench`. A prototype that ran one operator at a time
on the same `Snapshot` took 5.4 to 6.9 µs. On a hub of a million edges, a percentile of an expression, a top-k of groups or a
neighbour's property took 330 to 640 ms.

The mix takes the same time on a graph that fits the cache (scale 0.002) as on one 50 times larger, so it is bound by instructions. I
counted them with Callgrind, on both sides, with 60 partitions on 2 servers. The profile was flat:

| Part of a query of the mix | Instructions |
| --- | --- |
| An edge, from the block to the next operator, through two callbacks and `push_row` | 410 |
| A replicated property of its neighbour | 540 |
| A row for a `DISTINCT`: encoding, deduplication, decoding and grouping | 1,100 |
| A list: queue, prefetch, lookup, scanner, checksum and filter | 3,100 |
| A query that reads one edge in 1.5 sub-requests | 23,500 |

## Design

An expansion appends the matching rows of whole blocks to a `ColumnBatch`, over many input rows, since most lists have a few edges. At
256 rows, or when its queue is empty, the batch passes filters, assignments and node loads one operator at a time, and then the group
table, one aggregate at a time. The rows of a node load that ends a stage join a batch too.

- **Errors stay with the row interpreter.** A batch operator succeeds for all rows, or changes nothing. Then the rows continue one by one
  from that operator, which also covers subqueries, long evaluations, large values and routing. So no error logic exists twice.
- **Columns hold `Value`s.** Rows carry nodes and strings, and leave the batch at the next expansion. Expressions use the typed loops of
  `VectorEvaluator`, and aggregates `add_scalars`; both convert a column when they need it.
- **A batch pauses** between operators and between rows. If the page is full, it gets 80 µs more, and its other rows continue on the
  coordinator. No plan or message changes.
- **A sink that may stop early** gets a block as a batch only after the stage has read as many edges without satisfying it, or up to 64
  edges before a node load.

## What each change gains

Thousands of instructions per query; the templates are of the checkout profile. "Without" is the same build with
`--disable-rule column_batches`, so the first step also has the cheaper checksums and the folds of blocks.

| Query | Before | Without | With batches |
| --- | --- | --- | --- |
| The standard mix | 120 | 120 | 95 |
| `risky_neighbours` | 124 | 128 | 60 |
| `linked_accounts` | 213 | 205 | 134 |
| `mule_chain` | 160 | 167 | 127 |
| `device_velocity` | 60 | 59 | 50 |
| `shared_flagged_device` | 57 | 61 | 53 |
| `ring_merchants` | 357 | 316 | 303 |
| `card_history` | 166 | 164 | 164 |
| `owner_outflow` | 24 | 23 | 24 |

| Change | Own effect |
| --- | --- |
| Batches up to the next expansion or the sink, with a shorter queue path and fewer tests for duplicates | Mix: 120 to 102 |
| Sink rows encoded in one loop; one hash per replicated read; batches before the load of an `EXISTS` | Mix: 102 to 94 |
| Short strings encoded and decoded inline | `card_history`: 164 to 151 |
| A block in time order is searched for the window's start instead of filtered | Its filter took 540 instructions per list of `ring_merchants` |
| A sub-request that has all rows of a top-k of groups keeps up to 32 MiB of them, while memory is spare, and frees them in steps | 90,000 groups: 31 rounds and 14.5 MB become 2 rounds and 330 bytes |
| A batch prefetches its groups | The same query: 161 to 76 ms |

A hub of 1.07 million edges, with 4 partitions on 2 servers. CPU ms of both sides, in simultaneous runs on a busy machine, where equal
runs differ by up to 40%:

| Query | Before | After |
| --- | --- | --- |
| A percentile of a property | 24 | 22 |
| Of an expression; under a filter; per group | 331; 171; 356 | 62; 39; 67 |
| The 5 cards with the most payments; the 5 devices with the largest sum | 510; 482 | 76; 176 |
| A filter on the neighbour's property; groups by it; its distinct count | 383; 468; 398 | 293; 357; 368 |
| A filter on a replicated property, on 2,253 edges | 0.24 | 0.05 |

The 26 features of a fraud scorer take 0.53 ms in all on 0.1 million edges, before and after, and 0.95 and 0.87 ms on 3 million. Twenty of
them take under 7 µs each. The worst are the two that expand many short lists, and a ring search of 15 rounds, at 0.08 to 0.36 ms. The 37 banking queries gain
4% in the geometric mean on 20,000 customers and 8% on 200,000, which is within the noise.

## Wrong guesses and bugs

- I expected batches to approach the prototype, and they removed a fifth. The prototype had no coordinator, messages, budgets or queues. Of the
  remaining 95,000 instructions, the coordinator has over a third, the path of the lists a quarter, and edges and their operators under a fifth.
- The first version took the columns from `row_slots`, which `distinct_branch` had filled with other slots behind its expansion, since no row
  left the frame there. The differential tests caught the wrong sums.
- Reading up to 32 edges ahead of a bounded `COUNT` read six times as many edges over 101 nodes.
- g++ dropped the call of a function that only prefetches, as it does for `prefetch_bytes` without its `asm volatile`.

## Left as it is

- **A list costs about 3,000 instructions**, in 25 functions of which none has a tenth. One scanner for all rows of a queue would need
  filters that do not depend on the partition, whose dictionary codes and id bounds differ.
- **A neighbour's property** costs 270 ns per edge, mostly for the half of the rows that travel to the other server. Grouping by
  neighbour before that would need another plan, and gains only where neighbours repeat. A replicated index costs 22 ns.
- **Label scans** take 100 to 160 ns per node, about half of it in the store.
- **The coordinator** merges row by row. By the counts above, batches would save it about 4% of the mix.
