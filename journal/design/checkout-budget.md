# The CPU budget of a checkout

## Problem

A checkout took 2.1 to 2.6 ms of server CPU on the 32-core machine, and the target is 500 µs. **The changes below save about 40 µs of 950, so the target is missed.**
The waits of hub readers are the subject of [a hot partition](hot-partition.md).

## Method

All figures are from four CPUs of a busy machine. The cluster is one zone: two servers with TLS and one pinned worker each, 20 partitions, one replica, the checkout profile at scale 0.15
with 200,000 flagged accounts. It gets 60,000 events/s and 800 to 1,500 checkouts/s. At 800, a replica applies 75 events per checkout, as with three replicas at 10,000 checkouts/s beside peak ingestion.
Runs last 15 to 35 s, so the windows of one and ten minutes are not full.

The same binary took between 1,000 and 1,380 µs, with the load of the other CPUs, and all parts varied together. Alternating runs could therefore not resolve 2%. Instead, a temporary flag switched a variant
every 100 ms, and the samples of `perf record -k monotonic` were divided by their time. Equal halves then differ by a few µs per part. Commit `4a02c67c` has the flag and most of the experiments.

## By feature

`b49d1c7b` at 1,500 checkouts/s, in µs. "Cluster" is the query statistics, which omit the start of a query and the transport. "Warm" is `query-bench` at scale 0.03, with no kernel and no events,
and is the floor of this executor. Rounds are from there too.

| Query | Cluster | Almost no events | Warm | Edges | Rounds |
| --- | --- | --- | --- | --- | --- |
| `ring_merchants` | 143 | 94 | 56 | 170 | 2.7 |
| `merchant_settled` | 58 | 42 | 21 | 396 | 1 |
| `card_history` | 41 | 39 | 16 | 10 | 2 |
| `merchant_small_declines` | 39 | 30 | 17 | 523 | 1 |
| `linked_accounts` | 36 | 35 | 14 | 94 | 2.3 |
| `mule_chain` | 36 | 32 | 15 | 63 | 2.5 |
| `merchant_velocity` | 31 | 12 | 3 | 368 | 1 |
| `shared_flagged_device` | 27 | 27 | 6 | 35 | 1.6 |
| `merchant_monthly_cards` | 27 | 25 | 12 | 607 | 1 |
| `risky_neighbours` | 26 | 24 | 7 | 85 | 1.8 |
| `merchant_card_testing` | 21 | 17 | 5 | 3 | 1.5 |
| `card_spending` | 18 | 17 | 6 | 160 | 1 |
| `device_velocity` | 15 | 12 | 6 | 12 | 1.8 |
| `merchant_distinct_cards` | 11 | 8 | 2 | 28 | 1 |
| `owner_outflow` | 10 | 9 | 3 | 1 | 1.5 |
| `pair_history` | 9 | 9 | 3 | 2 | 1.1 |
| Sum | 548 | 433 | 193 | | |
| The workers in all | 924 | 841 | | | |

## By the merchant's size

Further requests with only these five queries, for merchants drawn by their degree, beside 800 checkouts/s. Each cell is µs, and edges read.

| Edges of the merchant | Share | `settled` | `small_declines` | `velocity` | `monthly_cards` | `distinct_cards` | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Under 1,000 | 15% | 45; 282 | 43; 182 | 25; 22 | 36; 666 | 16; 22 | 165 |
| Under 4,000 | 26% | 54; 795 | 37; 515 | 33; 62 | 49; 1,874 | 14; 63 | 187 |
| Under 16,384 | 22% | 95; 483 | 70; 1,440 | 44; 260 | 34; 80 | 21; 262 | 264 |
| Under 250,000 | 27% | 78; 81 | 61; 234 | 80; 1,438 | 14; 0 | 18; 0 | 251 |
| More | 10% | 96; 113 | 82; 233 | 137; 307 | 16; 0 | 20; 0 | 351 |

A query that reads nothing takes 14 µs here. No size is a cliff: where tiles begin, they cost about as much as the scan.

## By part

The workers' samples at 1,500 checkouts/s, in µs.

| Part | µs | Part | µs |
| --- | --- | --- | --- |
| Kernel, TLS and polling | 199 | Scans of folds and of the windows' ends | 77 |
| The coordinator's execution | 146 | Operators, groups and rows in storage | 77 |
| Dispatcher, runner and read service | 98 | Applying changes to tiles; merging them | 34; 11 |
| HTTP and the reply | 38 | Distinct counts | 33 |
| Starting and clearing 26 sub-requests | 41 | Replicated properties | 26 |
| Short lists, with their prefetches | 155 | Spinning on latches | 15 |

The first five rows on the left take 522 µs, most of it however few edges are read. The writers' appends to the logs of changes add about 40 µs at 1,000 checkouts/s.
A dependent load from an 800 MB array took 250 ns with huge pages, and 340 ns without. Many of the hottest instructions are the first access to a query's own pooled state or plan,
which has left the cache since the previous round.

## Changes

| Change | Gain alone |
| --- | --- |
| **A block is prefetched whole, two rows before its scan.** A group of 16 rows had prefetched 1 KiB of each at once, so the CPU stalled there, and again in the checksum. A branch's `ListIndex` is prefetched too. | Scans and prefetches 281 to 256 µs. `ring_merchants` in `query-bench`, in simultaneous runs: 54 and 54 µs before, 44 and 38 with all four changes; the others hardly affect it. |
| **A literal condition is folded in the scan of all edges**, as in `count(*), sum(CASE WHEN p.declined ...)`. It was a second pass, with its own tiles. A condition on a parameter or the time stays a pass. | `merchant_velocity` over `merchant_settled`, alternately: 0.69 and 0.68 before, 0.59 and 0.62 after; about 6 µs. On the largest merchants 121 and 127 µs, then 115 and 87. |
| **Timestamps are formatted without a format string.** | The reply 22 to 14 µs in separate runs; about 5 after scaling by the coordinator's time |
| **Equal constants share a slot.** Each branch of a plan had its own `datetime() - duration(...)`. | The queries' start 34 to 24 µs in those runs; about 4 after scaling |

The second and the fourth change a plan's hash, so they begin at cluster version 4.

## Without gain

| Experiment | µs without; with | Conclusion |
| --- | --- | --- |
| Non-temporal prefetches of blocks, to keep the code and state in L2 | 812; 798 in all, and equal in the coordinator | |
| No block checksums, as a bound on verifying only a block's end | 830; 840 | The misses move to the filter. The checksum can stay. |
| Local reads as messages, in batches of eight | 975; 987 | |
| Groups of 48 prefetched rows; group tables reserved for their first batch | 1,006; 1,004 | |
| Prefetching the top 64 nodes of a tile tree and their aggregates | Tiles 54; 51 | |
| The whole heap in huge pages, in separate runs | 1,005; 1,003 | The share of huge pages in that run was not checked. |
| Profile-guided optimization of 180 hot files, trained on this workload, alternately | 1,378 and 1,364; 1,295 and 1,441 | No gain above the noise. It found that `find_edge_record` was `inline` but called from another file. |
| Four checkouts in flight instead of one, in `query-bench` | 204; 201 | Running equal templates together would gain nothing. |

I expected a fifth from profile-guided optimization, since the profile is flat and the code is cold. I also took a run with `MALLOC_CONF=thp:always` for a gain of 7%. That setting changes nothing,
because the server installs its own extent hooks: it was the noise.

## The features of a fraud scorer

The 26 features for random payments, with one Python client and no events, on two servers without TLS. Single runs after the changes; those before differ by less than the noise.

| p50; p99 in ms | 0.2 million rows | 5.7 million |
| --- | --- | --- |
| One HTTP request | 2.6; 6.6 | 2.1; 6.0 |
| One Bolt statement of 26 `CALL`s | 3.9; 7.6 | 4.4; 11.1 |
| 26 statements in a Bolt transaction | 20; 49 | 22; 38 |
| The costliest features, µs | `ring_size` 579, `owner_cycle` 92 | `device_flagged` 264, `ring_size` 225, `ip_flagged` 164, `owner_cycle` 110 |

Every other feature takes under 40 µs. The costliest have no bad plan. They read hundreds of lists, or count the degree of each node of a search. Half of the samples of `ring_size` alone are in the kernel. They were not improved.

## Not built

- **Shared lookups and one frame per round.** Their [bounds](one-plan-per-checkout.md#not-built) add up to about 130 µs, so they would not reach the target either. It needs fewer executions and messages per checkout,
  such as one compiled plan that runs at the card's server.
- **Both servers of a zone at once.** A sub-request expands its own half of a device's cards before it returns the other half. Returning both could shorten the longest queries, for more CPU. It was not measured.
- **Smaller frames for `CALL`s.** Copying and clearing the 311 slots of the combined statement takes 170,000 of its 2.1 million instructions.
- **A replicated `risk_score` at scale 5.** Its 7 million values need about 230 MB, above the default `max_replicated_index_bytes`. Raising that setting to 320 MiB should save the round; this was not run.

## A second profile

One compiled plan per checkout was considered again for the target of 1 ms, and **was not built**. This profile has call stacks, so it bounds what such a plan could remove.
It is from the workers of one zone at scale 0.1 beside 40,000 events/s, on CPUs that other processes starved: 12,068 samples, with 24 sub-requests per checkout. About half of the requests were refused, which inflates the transport.

| Part | Share of the workers | What one plan could remove |
| --- | --- | --- |
| Operators in storage, with their prefetches | 42% | Only the shared prefixes: about 4%, by [their bound](one-plan-per-checkout.md#not-built). Two thirds of this part are scans, folds, tiles and distinct counts, which differ between the queries. |
| Sockets, TLS, HTTP and polling, with the events' bodies | 25% | Little. A round is already one write per server. |
| The coordinator's executions and their start | 14% | Little. Merging and finishing each query's aggregates remain, and one statement of `CALL`s costs more there than 16 queries do. |
| Starting, dispatching and ending sub-requests | 12% | Perhaps half, with 6 merged sub-requests instead of 24 |
| Ending statements, and the reply | 4% | Nothing, while each query has its own result and statistics |

So the estimated gain is about a tenth, for stages with several sinks, and errors, limits and deferrals per sink. Running at the card's server would turn messages into direct reads, which [cost the same](#without-gain).
The same queries take 265 µs in `query-bench`. The larger gap is between that and the cluster: cold caches, and the wake-ups and small writes of workers that each get a few hundred checkouts per second.
At 600 checkouts/s on six servers, a checkout came with 2.4 witness requests, 1.8 reads that were suspended at a latch, and 1.0 that outlasted its first slice.

A lead that was not measured: a fifth to a third of the statements on a busy worker wait one iteration, because an epoch has closed whose update the worker has not yet applied. Applying it at the end of the same iteration would save that wait.
