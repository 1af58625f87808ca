# CRASH-83: queries time out while the partial aggregates of hubs are built

**Found by** [one partition at full size](../design/checkpoint-write-ratio.md#full-size): 23,405 and 8,990 checkouts failed in two runs at 1,667 a second, and half of them on a merchant with 100 million edges.

## Cause

In 0.3.0, only reads build [tiles](../design/partial-aggregates.md). A replica without them scans a list about twice for each shape, and then builds them, in time proportional to the edges in the window.
The build keeps its progress across timeouts, so it ends. Until then, the reads of a large hub exceed their timeout.

Each such read gets 128 slices in the queue of short reads, and then shares the background's 20% of a thread (`slice_scheduler.cc`). Other reads of several slices wait in the same queue,
which probably explains why `ring_merchants` and `card_history` fail too.

A replica has no tiles:

- after a bulk load, a restore or its restart, and for a new shape;
- after `retention_ms` without a read;
- once a list's changes since the last read exceed its change log, of at most 16 MiB (`kMaxLogBytes`).

[Warming](../design/replica-warming.md) helps only while another replica serves the same reads. The benchmark's warm-up is 2 s by default, and every invocation first sends events alone for 6 s.
So a run after a load or a pause starts cold, and so does every run whose hub has 20,000 updates/s.

## Measurements

`c44e3742` on six CPUs of a busy machine, in single runs without a check of the answers. The graph is that of
`scripts/bench-full-size --profile checkout --scale 0.8 --hub-payment-share 0.2 --flagged-accounts 1000 --partitions 1 --replicas 1 --storage-nodes 1 --development-cluster`: 76 million payments, 15 million of them on the hub.
The runs have `worker_threads = 4`, `--warmup-seconds 0` and 6,667 events/s, unless a row says otherwise.

| Run | Checkouts/s | Failed | In each second |
| --- | --- | --- | --- |
| Cold, for 20 s | 1,000 | 2,651 | 758, 653, 636, 476, 128, then none |
| The next run | 1,000 | 31 | None in the first five; at most 14 later |
| The next, with 20,000 of 27,500 events/s on the hub, for 25 s | 300 | 158 | 68, 57, 33, then none |
| Cold, with all reads on the main loop, for 40 and 25 s | 1,000 | 11,453; 7,916 | Over 85% in the first seven and six; later bursts of up to 721, with a saturated thread or CPU |
| Cold, likewise, at `--scale 0.1` with a hub of 5 million edges, for 15 s | 1,000 | 586 | 482, 94, 10, then none |

In the first row, 2,538 errors were `DEADLINE_EXCEEDED` and the others `THROTTLED`. `merchant_settled` failed 2,163 times, `merchant_small_declines` 1,106 and `ring_merchants` 441.
In the third, only the first two failed, at about the hub's share of the checkouts.

`PROFILE` of `merchant_settled` shows the limit of the change log, on a hub with 4.7 million edges that gets nearly all changes of payments among 20,000 events/s:

| Read | `edges_read` |
| --- | --- |
| The first three | 1,660,000 each |
| The fourth | 52 |
| After a pause of 8 s | 28,019 |
| Two reads after a pause of 12 s, and two after 16 s | 1,600,000 to 1,630,000 each |

**Neither full-size case was run again, so this cause is an inference for them.** In proportion to the payments and the rate, the first row gives 19,000 failures at full size, and the third about 18 s of failures on 100 million edges.
The first run on that merchant failed for longer than that, so it may have a further cause.

## Wrong guesses

- The failed share seemed to be that of the largest merchant. That merchant has 8% of the events, but only 5.3% of the checkouts. A total over a run also hides that the failures are at its start.
- No error named a limit of memory, edges or steps.
- A split was not tested: no hub was split in these runs, even with `hub_split_degree` below its degree.

## Fix

Storage servers [build and keep the aggregates of the query sets in the background](../design/aggregate-builds.md), and keep those of recent other queries. That page has the options, the measurements and what remains.

The limit of the change log may be the further cause on 100 million edges: a window is built at one epoch, and starts again if the log overflows meanwhile. That is an inference from the code. The limit now grows with the list.

**Cost.** `/readyz`, a bulk load and a `PUT` of new queries wait for the build. Every replica holds the aggregates of all long lists, whether or not they are read. Cluster version 5 has two new messages.

**Test.** `tests/cluster/queries/test_aggregate_builds.py` and `src/storage/aggregates/aggregate_builder_test.cc`. Four of the six cluster tests fail without the fix.
`tests/known_bugs/test_cold_aggregates.py` shows the remaining case of a parameter in the filter.
