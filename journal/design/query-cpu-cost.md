# The CPU cost of a checkout query

## Problem

On 8 cores the mix ran at 110,000 queries/s: 72 µs of CPU per query, of which the executor's
microbenchmark explained 15.

## Roofline

On four storage processes, a query of the mix makes 2.9 sub-requests and reads 54 edges in about 20
lists. Each list is three dependent cache misses (hash slot, node, block) of 100 to 250 ns. Without
overlap that is 6 to 15 µs, and with the prefetching across rows about a third of it. Decoding 54
edges and moving 850 bytes is 2 µs, and HTTP and JSON are about 3. So about 10 µs is the floor,
before any system call.

A profile of the saturated cluster showed where the rest went.

| Process | Share | Cause |
| --- | --- | --- |
| Gateway | 23% | The kernel, a third of it waking other processes |
| Gateway | about 35% | The executor, several times its cost in the microbenchmark. `add_reply`, which only stores a reply, was 6%: five dependent loads of cold memory. |
| Storage | 14% | `get_replicated_property`: for a node that the partition owns, two misses in the table of all nodes, to find null 99 times in 100 |
| Storage | 19% | Waiting for nodes and blocks |

A closed loop keeps 500 queries in flight on each gateway. Their state does not fit in the L2 cache,
so every function that touches it first pays a miss, and in a virtual machine a TLB miss too.

## Changes

| Change | Own effect |
| --- | --- |
| Replies wait in an inbox, and a query runs once per round. Its state is prefetched as a whole, and sinks come from the allocator. | `add_reply` and `store_reply`: 6.3% to 1.2% of the gateway. The miss moved to the next reader of the state, `is_expensive` (2.1%), which now reads a copy. |
| A counting filter of the nodes in an index, consulted before the node table | `get_replicated_property`: 14.4% to 7.3% of storage |
| Rows are encoded with one append; a reply's first 32 rows are not deduplicated | Below the noise, alone |
| All three, in `query-bench` with 512 queries in flight | Gateway 11.1 and 9.5 µs before, 8.4 and 7.7 after; storage 20.1 and 17.3 before, 14.8 and 14.2 after (simultaneous runs, busy machine) |
| The finished executor, with 64 in flight and 60 partitions | Within the noise: gateway 8.7 and 12.7 µs before, 9.1 and 10.5 after; storage 20.2 and 24.9 before, 18.9 and 21.7 after (simultaneous runs) |
| All three, on the cluster | **None that could be measured** |
| Huge pages for the heap | 7%, 31% and 14% more queries/s |

Cluster figures, in queries/s with 2,048 in flight: 8 cores, 4 storage processes, 4 gateways, scale
0.1, 44,000 events/s, on an idle machine, in alternating runs of 2 s.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| `1e556e8` | 122,398 | 136,326 | 108,636 |
| `15ec8e5`, with the first three changes | 127,276 | 115,579 | 114,742 |
| The same with `MALLOC_CONF=thp:always` | 136,034 | 151,505 | 131,097 |

I expected a fifth from the executor changes, and was wrong: 3 to 7 µs of 72 disappear in a spread
of 25% between equal runs. Huge pages are now used for the gateway's event loop only. On a storage
node they would count toward the bytes per edge.

The division of the cores mattered as much as any code. In single runs, 5 storage processes with 3
gateways gave 110,000, 6 with 4 gave 114,000, 4 with 3 gave 107,000 and 8 with 4 gave 113,000. With
`pin_threads`, which replaces wake-ups by polling, 3 with 3 gave 137,000 on only six cores, and
110,000 instead of 70,000 with 128 in flight. 4 with 4 leaves two polling processes on one core, and
fell to 94,000 while ingestion starved.

With 3 and 3, pinned, three full comparisons gave 141,630, 158,424 and 107,638 queries/s, which was
6.9, 4.5 and 3.5 times PostgreSQL.

## Both roles in one process

Any fixed division leaves cores idle: the mix saturates the gateways while storage idles 14%, and
`ring_merchants` does the opposite. With `--colocate-gateways`, every loop does both kinds of work, so
seven cores are busy whatever the queries. The price is more sub-requests, because there are seven
partitions instead of three. Single runs of 2 s at `a59c04e`, beside 40,000 events/s:

| Layout | 512 in flight | 2,048 in flight |
| --- | --- | --- |
| 3 storage nodes and 3 gateways, pinned | 166,608 | 186,072 |
| 7 nodes with both roles, pinned | 178,948; 215,530 three minutes later | 190,818; 188,784 |
| 8 nodes with both roles, not pinned | 110,848 | 147,790 |

So the gain on the mix is between 3% and 29%, and the host's drift is as large. The peer comparison
uses the second row. It is not the default layout, because a storage node's failure then ends client
connections.

Fewer client connections let a gateway send more replies per system call, and I expected a gain from
delaying replies in the same way. But with 512 in flight, 448, 112 and 28 connections gave 238,000 and
232,000; 265,000 and 227,000; 240,000 and 213,000 queries/s. So that was not built.

The huge-page arena alone, in three alternating pairs of runs at `5a02445`, in thousands of queries/s:

| Layout | Without | With |
| --- | --- | --- |
| 3 and 3, 2,048 in flight | 194, 195, 236 | 213, 243, 241 |
| 7 with both roles, 512 in flight | 258, 258, 251 | 258, 255, 266 |

It helps when each gateway holds hundreds of queries, and not at 73 each.

With this layout and [query-batching.md](query-batching.md), three full comparisons at `4e7295a` gave 6.2, 6.9 and 6.0 times
PostgreSQL. Their absolute rates, 144,000 to 165,000 queries/s, overlap the earlier 108,000 to 158,000, and PostgreSQL
answered 23,000 to 24,000 instead of 20,000 to 35,000. Each series had its own machine, and the two commits were not
alternated, so they do not show how much of the better ratio is due to the code.

## Not done

- Fewer rounds. Each template already takes one round per hop that leaves a partition, and none for
  its filters. Only forwarding between storage servers, or copies of adjacency lists, would save more.
- Prefetching across sub-requests. It would overlap the misses of requests with one or two rows,
  at most 14% of storage's time, but only when requests queue. It was built later:
  [query-batching.md](query-batching.md).
