# Batched sub-requests and postponed merges

## Problem

The mix ran at 3.5 to 6.9 times PostgreSQL on the same 8 cores, and the target is 5 in every run.
The goal was a third less CPU per query. [Earlier work](query-cpu-cost.md) had left a flat profile,
and a floor of about 10 µs for the whole query.

At `a59c04e`, 3 gateways and 3 storage nodes served 187,000 queries/s with 512 in flight, on a shared
machine. I had assumed that storage was the limit. It was polling for about 14% of its time, and
the gateways were saturated.

| Process | Share of its time | Cause |
| --- | --- | --- |
| Storage | about 16% | Waiting for hash slots, nodes and blocks. Most sub-requests have one to three rows, so the prefetch across rows had nothing to overlap. |
| Storage | 6% | `get_replicated_property`: a 32 KiB filter for owned nodes, and a failing hash probe for the others |
| Storage | about 4% | Failed store forwarding: a struct is written field by field, then copied with 16-byte loads |
| Gateway | about 17% | Grouping and decoding. A table was filled over two or three rounds, was cold in each, and grew in steps. |
| Gateway | about 27% | The kernel's TCP path to the clients |

## Method

The machine's speed changed by a factor of two within a minute: equal code took 2.0 and 3.7 µs in
simultaneous runs on different cores. So all variants of `query-bench` load in parallel, and then
share one core. Unchanged code then agrees within about 5%. The virtual machine has no hardware
counters, so stalls were inferred from `perf annotate`.

## Changes

CPU µs per query of the mix, gateway + storage, with 3 partitions on 3 servers at scale 0.1; best of
6 to 8 runs. Compare only within a row.

| Change | Before | After |
| --- | --- | --- |
| Bloom filters of 8 KiB for the owned and the remote nodes that have a replicated property (`374c47f`) | 7.4 + 12.3 | 7.5 + 11.3 |
| Operator states are assigned on first use, and a queue finishes its prefetched rows before a later, short queue runs (`3c0cab2`, `--batch-size 1`) | 7.5 + 11.3 | 7.3 + 11.1: within the noise |
| Eight sub-requests take turns, and their next rows are prefetched together (`3c0cab2`) | 7.3 + 11.1 | 7.4 + 9.6 |
| A reply's records follow its counts, and up to 32 KiB of replies are merged after the stage's last round, into a table that is sized once (`5a02445`) | 9.3 + 12.9 | 8.6 + 12.5 |
| The same, `ring_merchants` | 35.9 + 79.6 | 27.6 + 79.1 |
| Prefetching of a tree's ranges and of one block, a shorter filter loop, inline hashes, long varints without a loop (`3a4ca39`) | 8.6 + 12.5 | 8.5 + 12.2: within the noise |
| The same, `ring_merchants` | 27.6 + 79.1 | 27.1 + 70.1 |
| Comparisons with null and slot copies bypass the evaluator; a request's header is one append (`b0bf2db`) | 8.5 + 12.2 | 8.2 + 11.4 |
| **`a59c04e` against the tree of `b0bf2db`**, which also has other changes to the store | **10.4 + 17.2** | **8.5 + 11.9** |

That is 26% less in the executor, short of the third. By template it is 36% for `linked_accounts`,
37% for `mule_chain` and 16% for `ring_merchants`.

The last step also removes rows of deleted neighbours in a loop of their own. The filter's cache
misses were 1% of a cluster's time. `query-bench` deletes no nodes, so that gain is not measured.

Batching alone (`d7d9740`), on two clusters that ran at the same time on an otherwise idle machine.
Each had 7 pinned nodes that are gateway and storage, and 38,000 events/s for about 35 s before the
runs of 3 s. All 104,914 checked answers were right.

| In flight | Queries/s without | With |
| --- | --- | --- |
| 16 | 121,923; 115,982; 114,074 | 117,846; 117,690; 107,526 |
| 512 | 260,014; 244,744; 265,870 | 273,165; 261,987; 290,635 |
| 2,048 | 205,502; 164,991; 188,847 | 213,238; 199,054; 265,518 |

It gains 5 to 9% with 512 in flight. With 16 there is little to batch, and it loses up to 6%, or
4 to 6 µs of median latency in two of three runs. An earlier run beside compilations gave 93,000 to
233,000 with 512 in flight, and showed nothing.

## What did not work

| Try | Result |
| --- | --- |
| `-flto`; with `-O3`; `-fno-tree-slp-vectorize` | 7.8 + 10.0, 7.5 + 9.7 and 7.6 + 9.8 against 7.4 + 9.6. Calls are not the cost. |
| Batches of 4 | Equal to 8 on the mix, within the noise |
| No deduplication of a reply's first 256 rows, instead of 32 | It tripled the replies of a `count(DISTINCT)` over a scan, which a test noticed. The `b0bf2db` row above was measured with it. |
| 7 servers in `query-bench` | Their plans, filters and 56 executions evict each other from one L2 cache. The Bloom filter took 7% there and 0.9% on a cluster. |

## Bugs

- The new varint decoder loads 10 bytes if its input has that many. `UndoLog::get_payload` returned a
  view that extends past its chunk, so apply crashed on a record at a chunk's end. The unit tests
  and 24 simulation seeds had passed. Every undo record now has 10 mapped bytes after it
  (`f95ca2d`); the other readers have exact views.
- A small read waited for its batch although a backlog existed, and entered the backlog one iteration
  late. An overload test counted one reply too many before it. Such reads now bypass the batch.
- An `EXISTS` ended before it read the counts of the deciding reply, so `edges_read` was too low.
  With the counts first, `shared_flagged_device` reports 36 edges instead of 19.

## What remains

On the cluster at `3a4ca39` (29 µs per query), storage's executor was about 35% and the gateway's
18%. No function of theirs exceeded 3%.

- `ring_merchants` reads whole blocks to find the last few payments: 14% of its time. A flag for a
  column that increases with the edge id would allow a search from the end.
- Reads in the backlog are not batched, because each one's work is charged before the next starts.

## A weak point left by the faster varint

`ByteReader` loads up to 10 bytes whenever its view has that many. `UndoLog::get_payload` returns a view that is longer than
its record, so the log keeps 10 spare bytes at the end of each chunk. That is a special case: a view that ends at the mapping
would need no padding. It was not changed, because the published figures and the independent check are of the present code.
