# Query execution: mobile rows

## Problem

A checkout query reads 5 to 400 edges over two or three hops, and nearly every hop crosses a
partition. An unbatched message costs 20 to 40 µs and an edge about 30 ns, so the executor must
minimize rounds, then sub-requests, then bytes. The same executor must run all of Cypher, in short
slices, with bounded memory, and with results that do not depend on timing.

## Design

Only the chosen column was built. The others were rejected on the counts given, not on measurements.

| Decision | Rejected | Reason |
| --- | --- | --- |
| Rows travel with an operator index; storage runs them as far as it can | The gateway fetches adjacency lists and evaluates | The gateway would receive whole lists, and be the bottleneck of every scan. |
| Both sides compile the plan from the text; requests carry a 16-byte fingerprint | Serialized plan fragments | No second format to validate. A first-hop request is under 50 bytes. The first two executions carry the text, so an ad hoc query pays no miss. |
| One frame of slots, and liveness analysis decides what a row carries | A schema per operator | The same analysis yields subquery arguments, the columns of `OPTIONAL MATCH` and what a group carries. |
| A property load is added afterwards to an operator that already visits the owner | Fetch where it is used | `WITH DISTINCT o RETURN count(o.flagged_at)` needs no fourth round. |
| A subquery is a memoized function; a row that lacks a result is suspended and evaluated again | Rewriting subqueries to joins | One mechanism covers `EXISTS` under `CASE` or in a comprehension, `OPTIONAL MATCH`, nodes inside lists, result loading, `shortestPath` and the hash join. It batches all rows. |
| Variable length is a loop of ordinary operators | A dedicated operator | Range pushdown, node filters, split hubs and paging apply unchanged. |
| Both orders of a pattern are in the plan, and each row picks by degree | Statistics | The plan stays a pure function of text and catalog, and skew is per node, not per label. The cost is plan size: 64 operators for a cycle of four. |
| A round ends before the next starts; replies are processed in request order | Forward each reply's rows at once | Fewer sub-requests, and no timing dependence. An uncorrelated `EXISTS` is exempt. |
| Unordered rows are sorted by value before `collect` and the result | Arrival order | Results are equal across partition counts, which every query case asserts. `LIMIT` without an order is exempt, since `MATCH (n) RETURN n LIMIT 10` must not scan. |

Scan cursors are valid on every replica, so a reply can end at 512 KiB and return its cursor as a
row, and the sub-request stays idempotent. Counting all two-hop transfers of a 3-million-edge
graph moved 98 MB in 71 rounds this way.

## Each mechanism's own gain

`query-bench`, scale 0.1, 60 partitions in 8 replica sets, 64 queries in flight, the mix's weights,
one mechanism removed at a time. Best of five runs, all variants at once on a busy shared machine:
the counts are exact, and time differences under about 10% are noise.

| Without | Rounds | Sub-requests | Bytes | Gateway µs | Storage µs | Most affected |
| --- | --- | --- | --- | --- | --- | --- |
| (nothing removed) | 2.22 | 3.8 | 923 | 4.0 | 11.4 | |
| Ranges in the adjacency scan | 2.22 | 3.8 | 928 | 4.2 | 116 | `merchant_card_testing` 4 → 1,942 µs |
| Replicated properties | 2.91 | 8.1 | 2,291 | 7.4 | 22.0 | `shared_flagged_device` 8 → 29 µs |
| One sub-request per replica set | 2.22 | 5.2 | 979 | 4.8 | 13.6 | `ring_merchants` 27 sub-requests, not 10 |
| Prefetching | 2.22 | 3.8 | 937 | 4.2 | 14.3 | `ring_merchants` 72 → 118 µs |
| Partial aggregation | 2.22 | 3.8 | 949 | 4.3 | 11.7 | `ring_merchants` 23 → 31 µs on the gateway |
| Dropping equal rows | 2.22 | 3.8 | 922 | 4.3 | 11.9 | Nothing measurable |
| Shared servers (60 of them) | 2.30 | 5.7 | 1,052 | 5.1 | 16.3 | |

Two guesses were wrong. Partial aggregation and deduplication hardly matter to checkout, whose rows
are nearly all distinct. They stay for scans: `count(DISTINCT a.region)` over 40,000 nodes returns
under 1 KB instead of 200 KB. Deduplication stops by itself after 512 rows with few duplicates.

`owner_outflow`, which reads four edges, bounds the fixed cost: at most 0.5 µs per sub-request on the
gateway and 1.1 µs on storage. The profile is flat; its largest entries are cache misses in the
store. On a real cluster the system calls per sub-request cost more than all of this.

Sharing a sub-request left one to three rows per partition, too few for a prefetch per partition, so
the prefetch now spans partitions. Pooling row batches per query gained nothing (3.3 against 3.2 µs
with one query in flight, 5.3 against 4.3 µs with 512): the pool is cold, and the allocator's
memory is not.

## Other queries

The banking graph of the breadth comparison, 200,000 customers and 3 million edges, on 4 storage
processes. Single runs on a busy machine unless noted, so trust the counts more than the times.

| Query | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Join of 3,000 nodes with themselves on an unindexed property | One scan per row | One scan for all keys | 9 million nodes read | at most 9,000 |
| Undirected component size | Rows carried their first edge, so each node was visited once per edge of the source | Only the return to the source needs that; it is a subquery that stops at the first cycle | over 20 s | 1.4 s |
| Directed component size | One exit row per edge | Exit after deduplication, at the owner | 79 MB | 51 MB |
| `EXISTS` of a path of up to 6 hops between two keys | Search from one end | From both ends | 16,500 edges, 9 rounds | 670 edges, 5 rounds |
| `shortestPath` | One side per round | A small other side joins the round | 6.7 rounds | 4.7 rounds |
| Cycles of 2 to 6 hops | The widest level was sent to be rejected | Test it against the start's neighbours first | 18.6 MB | 1.8 MB |
| Cycle of 4 fixed hops | The same | The same | 19,500-20,300 queries/s | 41,100-45,100 (three runs each) |
| Returning 1.8 million rows | Heap sort, chosen because it slices easily | Sorted runs of 2,048, then a merge | 4.2 s of gateway CPU | 1.2 s |

The neighbour test for fixed cycles first gained nothing. The planner preferred to expand where the
rows already were, so it paired the start's outgoing and incoming edges, and the test was always
true. The same plan showed properties loaded three times, once per branch.

`shortestPath` at first repeated its search from the memoized subqueries for every level. That was
short, but one evaluation could hold the gateway's loop for the whole search, so it is a coroutine
now. It asks for degrees first, and fetches a hub's edges only if the other side is no cheaper.

Beside PostgreSQL on the same 8 cores (one run, nine of the twenty queries, equal answers, before
the change for fixed cycles), throughput ranged from 0.19 to 1.9 times, with a geometric mean of
0.76. These queries are a few index lookups in one process there, and up to five rounds here. The
worst, `hub_top_senders`, filters 36,000 edges on the one core that owns an unsplit hub, where
PostgreSQL has an index on the filtered column. (A later profile showed that the grouping costs more
than the filter: see [tail-and-memory-tuning.md](tail-and-memory-tuning.md).)
 With only 32 queries in flight the mean over all
twenty was 0.24, on the smaller graph: the closed loop then measures latency.

## Bugs that tests found

- A corrupted message with an undeclared label crashed the process. Decoded values are now checked
  against the schema.
- Rows leaving a scan were assumed distinct, although the scanned node was no longer in them.
- The page size ignored `max_reply_bytes`, so a lower setting failed queries that could be paged.
- A correlated `EXISTS` kept forwarding the rows of arguments that it had already answered.
- `coalesce(1, 1/0)` failed, because all arguments were evaluated (found with the openCypher TCK).

## Not done

Later work is in [query-cpu-cost.md](query-cpu-cost.md), [query-slices.md](query-slices.md) and
[query-breadth.md](query-breadth.md).

- Nothing spills to disk.
- Among several scans the planner does not compare label sizes.
- Path enumeration allocates an edge and a list per step.
- Rows always pass through the gateway; forwarding between storage servers was not tried.
