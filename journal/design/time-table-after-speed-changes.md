# Where the time goes at full size, after the speed changes

## Question

[The run of 0.3.0](time-table-0.3.0.md) at 12 billion edges missed the targets for the p99, the failures and the staleness, mostly because of starved machines.
Since then, slow gateways withdraw, reads go to the fastest replica, hops are forwarded in larger clusters, and workers poll while their wake-ups are late. Each was measured on one machine or in a simulation.

What does each gain among 180 independently slow hosts, where does the time go now, and what breaks first? One machine cannot answer that: it has neither such hosts nor their network, and holds a twentieth of the graph.
Hosts differ too much between runs to compare two runs, so one cluster alternates the old and the new behavior. The graph takes 9 GB per replica, so the smallest cluster again has one machine for each of the 180 replicas, besides sequencers and drivers.

## Set-up

One run of `27f1d997` with [this patch](time-table-after-speed-changes.patch), which adds a request trace and run-time switches. The machines, profile and [scripts](../../bench/runner/multi_host/README.md) were of the same kind as [before](time-table-0.3.0.md#set-up):
scale 100, 60 partitions × 3 replicas on 180 virtual machines with 4 cores, six sequencers and 21 drivers. **None of 983,701 checked answers from all phases was wrong**, and the stream ended at exactly the last of its 242,337,878 events.

**The hosts were again badly oversubscribed, and speeds vary between machines and runs.** At peak load the hypervisor withheld 0.60 cores per server, and an idle round trip had a p99 of 51 ms.
The median machine sent 240 MB/s, wrote 345 MB/s and compressed 26 MB/s on one core; the slowest had 35, 169 and 14.

## The table

The peak phase had 40,000 queries/s beside 250,000 events/s for 90 s, after 40 s of warm-up. No client repeated a query. A failed query counts as at least its timeout of 200 ms.

| | 0.3.0, on other hosts | Measured | Limit | Target |
| --- | --- | --- | --- | --- |
| Load of 12.4 billion rows | 364 s | 476 s | 60 s; 214 s with today's CPU work | 900 s |
| Query p50 | 20 ms | 14 ms | 12 to 14 ms | |
| Query p99 | 191 ms | **88 ms** | 47 to 54 ms | **20 ms, missed**; within twice the limit |
| Failed queries | 0.46% | **0.019%** of 3.6 million | 0 | **0.01%, missed** |
| Acknowledgement p50; p99 | 242; 827 ms | 102; 1,589 ms | 43; 133 ms | |
| Staleness p50; p99 | 252; 836 ms | 109; **1,589 ms**. The median second's p99 was 186 ms. | About the same | **500 ms, missed** |
| Payment to score | About 71% timed out | About 15% failed | | |
| Round trip between servers, p50; p99 | 3.8; 81 ms | 4.2; 58 ms | | |

The limits are [counted as before](time-table-0.3.0.md#how-the-limits-were-counted), from the probe's round trips and the rounds of queries without forwarding. They are estimates.
The system now avoids slow servers, so the query's limit uses the faster half of them. With all servers its p99 is 128 to 179 ms, and with the fastest tenth 41 to 44 ms.
**A driver's bare round trip to that faster half has a p99 of 33 ms, so no server could show 20 ms here.**

## Old and new behavior on the same cluster

"All off" restores the behavior of 0.3.0 for the mechanisms below, load shedding and the threads of long reads. The servers still measure their delays, and the handover, the writer's turns and the order of the leader's sends stay new.
All off and all on alternated four times for 12 s. Each other variant ran three times for 7 s between them, in changing order. Each had 5 s to settle, and one driver served all.

| Variant | p50, ms | p99 of each run, ms | The probe's p99 of each run, ms | Failed of each run, % | Staleness p99 of the median second, ms | Busy cores per machine |
| --- | --- | --- | --- | --- | --- | --- |
| **All off** | 19 | 163, 187, 173, 191 | 77, 85, 65, 85 | 0.32, 0.50, 0.31, 0.62 | 324, 340, 279, 737 | 1.31 |
| **All on** | 13 | 90, 97, 97, 183 | 43, 50, 44, 81 | 0.0002, 0.027, 0.005, 0.32 | 124, 152, 137, 319 | 1.72 |
| Only slow gateways withdraw | 16 | 110, 114, 121 | 78, 56, 51 | 0.063, 0.030, 0.008 | 213 | 1.44 |
| Only forwarded hops | 16 | 153, 150, 136 | 89, 86, 70 | 0.23, 0.17, 0.14 | 311 | 1.47 |
| Only the choice of the fastest replica | 18 | 180, 128, 142 | 79, 55, 60 | 0.38, 0.09, 0.14 | 319 | 1.56 |
| Only the earlier hedges | 19 | 187, 163, 160 | 87, 78, 65 | 0.45, 0.32, 0.28 | 393 | 1.30 |
| Only takeovers and polling | 18 | 198, 173, 163 | 77, 69, 66 | 0.58, 0.39, 0.32 | 393 | 1.72 |
| Only fewer probes, updates and pacing by the leader | 20 | 198, 173, 169 | 91, 79, 67 | 0.61, 0.34, 0.39 | 328 | 1.54 |
| All on, and **the client** repeats a query after 20 ms | 16 | 156, 153, 147 | 62, 46, 66 | 0.0007, 0.046, 0.021 | 215 | 2.05 |

- **Together the changes nearly halve the p99 in three of four pairs, and halve the staleness in all four.** Over all four, the p99 was 180 against 128 ms, and 0.44% against 0.089% failed.
  In the fourth pair, all three replicas of one partition lost 1.7 to 2.6 cores ([CRASH-282](../bugs/CRASH-282-slow-replicas-count-as-silent.md)).
- Withdrawal gains most: 32 to 39 gateways were withdrawn. Forwarding and the choice of replicas come next.
- **The earlier hedges, the takeovers with polling, and the leader's relief gained nothing measurable alone.** Takeovers and polling cost about 0.4 cores per machine. Whether they help beside the others was not measured.
- The probe's p99 was lower with all on, probably because slow machines have less to do. So it is not an independent control.
- The client's repeat is no gain of the server. It raised the p99 of all drivers together, because the starved drivers fell further behind; the ten least starved had 55 ms.

## When the machines finished

| Phase, in seconds since the load began | Start | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Sending the rows | 0 | 171 | 178 | 203 | Starved machines: the last three lost 217 to 381 core-seconds, against a median of 62. |
| Building the partition | 205 | 301 | 359 | 504 | Slower machines: the last six needed 651 to 895 core-seconds, against 355. |
| Writing the checkpoint | 417 | 449 | 473 | 611 | Starved machines: the last six lost 127 to 196 core-seconds, against 9. One began only at 504 s. |
| The loader returns | | 476 | 476 | 477 | It needs only a majority of each partition. |

The checkpoints start only when every partition has a majority built, and two replicas of one partition were among the last three. So the median machine waited 116 s at that barrier, against 23 s before, which is most of the longer load.
The median build also took 355 core-seconds against 304. Three local pairs with 30 million edges did not settle whether the code is slower: 11.7, 6.1 and 7.9 s for 0.3.0, and 12.6, 9.2 and 8.1 s now, on a shared machine.

## What the servers' machines did

Shares of four cores; for the load, until 90% had finished.

| | Sending rows | Building | Checkpoint | Peak load | Peak load, all off |
| --- | --- | --- | --- | --- | --- |
| Computing: user time of the server and the loader | 16% | 49% | 15% | 15% | 10% |
| Their system calls, for the network, files and polling | 11% | 7% | 4% | 13% | 5% |
| Everything else that ran: the tunnel, interrupts and the probes | 20% | 9% | 9% | 19% | 18% |
| Waiting for the disk | 0.3% | 0.1% | 2% | 0.2% | 0.1% |
| Withheld by the hypervisor | 12% | 7% | 11% | 15% | 16% |
| Idle | 41% | 28% | 60% | 38% | 51% |
| Sent, MB/s | 76.2 | 0.1 | 0.1 | 1.1 | 0.8 |
| Time with the disk busy | 2% | 3% | 12% | 3% | 3% |

At peak load the 180 servers used 200 cores, against 104 with all off; 82 of them polled. Of the standbys' wake-ups 8.6% were late, and each server had 20 takeovers a second.
A query still costs 18 messages and 5.7 reads, 62% of them forwarded. The leader's main loop ran for 51 to 59% of the time.

## Where a query waits

| Mean of the answered queries, ms | Typical (p45 to p55) | Up to p90 | Slowest 1% | All off: typical | All off: slowest 1% |
| --- | --- | --- | --- | --- | --- |
| In the driver, before it is sent | 0.4 | 0.5 | 28 | 0.3 | 2.5 |
| To the gateway and back, with the time unread in a socket | 4.8 | 5.5 | 73 | 5.3 | 67 |
| For an epoch | 0 | 0 | 1.6 | 0 | 3.0 |
| For reads | 8.1 | 8.0 | 20 | 12.8 | 117 |
| In the gateway, between reads | 0.1 | 0.1 | 0.4 | 0.1 | 1.6 |
| For a witness | 0.9 | 0.8 | 1.0 | 0.5 | 0.1 |
| **Total** | **14.2** | **14.9** | **123** | **19.0** | **191** |
| CPU time of its operators | 0.11 | 0.12 | 0.17 | 0.14 | 0.30 |
| Rounds of the gateway | 1.0 | 1.0 | 1.1 | 2.3 | 2.4 |

**The tail has moved from the servers to the clients' machines.** In 87% of the slowest 1%, the longest stage was the driver or the trip to the gateway, and in 11% the reads; with all off, the reads were 76%.
The most starved tenth of the gateways gave 0.7% of the answers and 1.2% of the failures; with all off, 9% and 61%.
The ten least starved drivers (up to 0.37 cores withheld) had a p99 of 52 ms, and the three most starved 128 to 176 ms. With all off, those ten had 166 ms.

A batch of events took 124 ms on average, against 246 before, and the leader held it for 8 ms, against 79. Sending the stream through only three fast gateways gained little: 219 ms for the median second's p99, against 258 ms just before.

## Faults and overload

The hosts were worse by then: the 5 s before the faults had a p99 of 206 ms, and 0.25% failed. A smaller effect would not show.

| Case | Result |
| --- | --- |
| A server is killed for 15 s | p99 160 ms, worst second 252 ms (target 50); 0.17% failed. |
| It restarts | **66 s** (target 20): 49 s for the checkpoint, and 16 s for 12,173 epochs. Its machine had the slowest CPU of all, lost 1.6 cores and had 0.35 idle. The loading threads got 1.3 cores. |
| A server of another partition pauses for 10 s | p99 153 ms, worst second 307 ms (target 50); 0.26% failed. The stream kept its rate, with staleness within 0.85 s. |
| All replicas of a partition pause for 10 s | 8.9% failed, where about 8.3% read it. Staleness stayed within 1.8 s. In the next 20 s, 0.19% failed. |
| 12 clients scan the largest merchant | A median of 2.5 s, and 3 of 42 failed. Without the threads of long reads, 12 of 13 failed. Ingestion kept its rate, with staleness within 0.52 s. |
| The same with a costly predicate | **None of 12 finished in 10 s**, as before. Staleness stayed within 0.65 s. |

| Offered events/s; queries/s, for 12 s each | Acknowledged; answered | Query p50; p99, ms | Failed (0.3.0, on other hosts) | Worst second's staleness p99 |
| --- | --- | --- | --- | --- |
| 250,000; 79,000 | 250,000; 78,900 | 26; 176 | 0.21% (0.37%) | 0.3 s |
| 250,000; 157,000 | 232,000; 155,000 | 63; 307 | **1.4%** (0.50%) | 2.1 s |
| 250,000; 313,000 | 225,000; **206,000** | 160; 389 | **34%** | 2.7 s |
| The same without load shedding | 276,000; **218,000** | 187; 447 | **30%** | 2.5 s |
| 500,000; 40,000 | 494,000; 40,000 | 15; 103 | 0.05% (0.11%) | 0.7 s |
| 500,000; 79,000 | 501,000; 78,800 | 22; 150 | 0.14% (0.20%) | 0.5 s |
| 1,000,000; 40,000 | **905,000**; 40,000 | 13; 101 | 0.06% (0.34%) | 1.7 s |
| 1,000,000; 157,000 | **739,000**; 153,000 | 46; 215 | **2.5%** (0.44%) | 6.5 s |
| 1,000,000; 313,000 | **684,000**; **217,000** | 145; 295 | **30%** (3.5%) | 8.7 s |

Ingestion went further than in the earlier run, which reached 678,000 events/s beside 40,000 queries/s. **Queries gave way sooner:** that run answered 302,000/s ([CRASH-283](../bugs/CRASH-283-lower-query-capacity.md)).
At 313,000 queries/s, 86% of the failures were `THROTTLED`, and 63% without load shedding. The staleness includes the producer's backlog. No server crashed, and the last phases at peak load had a p99 of 94 and 95 ms.

## What stands in the way

| Target | Obstacle | Measurement |
| --- | --- | --- |
| p99 of 20 ms | The drivers' hosts and the network | A bare round trip from a driver has a p99 of 33 ms, and the least starved drivers see 52 ms. It takes quieter hosts to learn more. |
| 0.01% failures | Partitions whose replicas are all slow, and starved drivers | Of 669 failures, 224 were deadlines, 188 never left their driver, 176 were `UNAVAILABLE` and 81 `THROTTLED`. |
| Staleness p99 of 500 ms | Two episodes of a starved leader, each ended by a handover ([CRASH-281](../bugs/CRASH-281-late-handover-from-a-slow-leader.md), [CRASH-280](../bugs/CRASH-280-named-successor-loses.md)) | 80 of the 90 seconds had a p99 below 430 ms. |
| Restart in 20 s | CPU time on a starved machine | 65 of 66 s went to the checkpoint and the replay. |
| Headroom for queries | Not found | 206,000 to 218,000 answers/s. The comparison of old and new behavior ran only at peak load. |

Not explained: on some servers the thread `bulk` used 0.3 cores for minutes during the peak load, among them the three slow replicas of the fourth pair.
