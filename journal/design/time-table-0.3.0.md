# Where the time goes at full size

## Question

Where does the time of the main job go at 12 billion edges with three replicas, and what breaks first beyond its peak load? The code of 0.3.0 has
[run at that size](cluster-runs-0.3.0.md) only with one replica, and missed every target. One machine holds 600 million edges, and has neither a network nor 180 independently slow hosts.
The graph takes 9 GB per replica, so the smallest cluster has one machine with 16 GiB for each of the 180 replicas, besides sequencers and drivers.

## Set-up

One run of `5464eea8` with a request trace that is not on main, by [these scripts](../../bench/runner/multi_host/README.md): the standard profile at scale 100, 60 partitions × 3 replicas, TLS and the defaults of `config generate`.
Each of 180 virtual machines (AMD EPYC, 4 cores, 16 GiB, a tunnelled network) ran one gateway and storage server. Six more ran the sequencers, and 21 the drivers, which sleep between sends and repeat no query.
**None of 692,710 checked answers from all phases was wrong**, and the stream ended at exactly the last of its 188,293,465 events.

**Speeds vary between machines and between runs, and these hosts were badly oversubscribed.** At peak load the hypervisor withheld 0.67 cores per server, and 2.3 on the worst. A round trip had a p99 of 61 ms before any data was loaded;
the [run with a query p99 of 34 ms](full-size.md) had 7.8. So this run cannot say whether the code has become slower. Measured on all servers at once, before the load:

| Per machine | Slowest | Median | Fastest |
| --- | --- | --- | --- |
| Sending, MB/s | 27 | 251 | 410 |
| Writing 1 GiB with a sync, MB/s | 159 | 343 | 519 |
| Compressing on one core, MB/s | 17 | 25 | 35 |

## The table

The peak phase had 40,000 queries/s beside 250,000 events/s for 185 s, after 40 s of warm-up. A failed query counts as at least its timeout of 200 ms, and percentiles have a resolution of 2%.

| | Measured | Limit | Target |
| --- | --- | --- | --- |
| Load of 12.4 billion rows | 364 s | 58 s; 178 s with today's CPU work | 900 s |
| Query p50 | 20 ms | 19 to 27 ms | |
| Query p99 (of the answered) | **191 ms** (165) | 160 to 221 ms | **20 ms, missed**; within twice the limit |
| Failed queries | **0.46%** of 7.4 million; 95% of them deadlines | 0 | **0.01%, missed** |
| Acknowledgement p50; p99 | 242; 827 ms | 52; 165 ms | |
| Staleness p50; p99 | 252; **836 ms** | About the same | **500 ms, missed** |
| Payment to score | About 71% timed out | | |

### How the limits were counted

- **Load.** A replica receives 9.3 GB of runs, and then writes a checkpoint of 7.1 GB: 37 s and 21 s at the median rates. A machine was busy for 710 core-seconds on average, or 178 s on four cores.
- **Query.** A probe on every machine timed TCP round trips of 200 bytes to 30 servers throughout the run; they include the wake-ups at both ends. A simulated query takes the rounds of a traced one (2.3 rounds and 5.6 reads on average), and draws each round trip independently.
  It is an estimate and no strict bound, because real reads are hedged, and those of one gateway are slow together.
- **Acknowledgement.** The same draws for the trips to a gateway and to the leader, two commits by a majority, and the slowest partition's majority. It has no disk, no epoch interval and no wait for earlier batches.

| At peak load, ms | p50 | p90 | p99 |
| --- | --- | --- | --- |
| Round trip from a driver | 3.7 | 17 | 67 |
| Round trip between servers | 3.8 | 20 | 81 |
| Limit: the driver's trip, and one for each round | 19 | 58 | 160 |
| Limit: each round waits for all its reads | 27 | 83 | 221 |
| **Measured query** | **20** | **64** | **191** |
| The second limit, if each read took the faster of two independent replicas | 14 | 34 | 84 |
| The second limit, among the least starved half of the machines | 11 | 26 | 78 |
| The second limit, among the least starved tenth | 7.1 | 13 | 21 |

### When the machines finished

| Phase, in seconds since the load began | Start | Half | 90% | Last | Why the last were last |
| --- | --- | --- | --- | --- | --- |
| Sending the rows | 0 | 178 | 186 | 202 | One was starved: 322 core-seconds withheld, against a median of 63. The other was a quiet machine that waited for others; for which was not traced. |
| Building the partition | 204 | 286 | 311 | 370 | Slower machines. The last six needed 394 to 564 core-seconds against 304, and lost 30 to 112 against 17. Partitions differ by at most 4% from the median size. |
| Writing the checkpoint | 309 | 342 | 367 | 468 | Starved machines. The last two began late, took 127 and 99 s against 32, and lost 262 and 186 core-seconds against 5. |
| The loader returns | | 364 | 364 | 365 | It needs only a majority of each partition. |

The build starts only after the last sender, and the checkpoints only once every partition has a majority built. The median machine waited 26 s at the first barrier and 23 s at the second.
The last two replicas finished 2 and 12 s into the peak phase. They did not set its tail: the p99 of each 30 s was between 166 and 202 ms.

### What the servers' machines did

Shares of four cores, from `/proc`; for the load, until 90% had finished.

| | Sending rows | Building | Checkpoint | Peak load |
| --- | --- | --- | --- | --- |
| Computing: user time of the server and the loader | 15% | 57% | 15% | 10% |
| Their system calls, for the network and for files | 11% | 9% | 4% | 5% |
| Everything else that ran: the tunnel, interrupts, kernel threads and the probes | 18% | 8% | 7% | 17% |
| Waiting for the disk | 0.3% | 0.2% | 2% | 0.1% |
| Withheld by the hypervisor | 12% | 6% | 10% | 17% |
| Idle | 44% | 19% | 62% | 51% |
| Sent per second | 76 MB | 0.1 MB | 0.1 MB | 0.8 MB in 5,300 packets |
| Time with the disk busy | 3% | 3% | 14% | 3% |

While sending, the machines used under a third of their measured network rate, and mostly waited for each other. A checkpoint keeps about one core busy, and neither the other cores nor the disk.

At peak load the 180 servers used 110 cores. One of a server's three workers was active: per second it ran for 293 ms, and waited 76 ms in the run queue. The replica threads ran for 199 ms and waited for 78, and the main loop for 69 and 57.
The servers exchanged 18 messages per query, the stream's included. The leader's main loop ran for 58% of the time, and its machine sent 21,000 packets/s.

### Where a query waits

| Mean of the answered queries, ms | Typical (p45 to p55) | Up to p90 | Slowest 1% |
| --- | --- | --- | --- |
| In the driver, before it is sent | 0.4 | 0.5 | 5.4 |
| To the gateway and back, with the time unread in a socket | 5.8 | 6.7 | 86 |
| For an epoch | 0 | 0 | 3.1 |
| For reads | 13.6 | 14.5 | 109 |
| In the gateway, between reads | 0.1 | 0.1 | 1.1 |
| For a witness | 0.6 | 0.5 | 0.2 |
| **Total** | **20.4** | **22.2** | **204** |
| CPU time of its operators, on all servers | 0.14 | 0.14 | 0.25 |
| Rounds; reads | 2.3; 5.1 | 2.3; 5.2 | 2.4; 7.3 |
| Its gateway's hedge delay | 26 | 27 | 129 |

**The slowest queries did not have more work. They went to a starved gateway.** In 59% of them the longest stage was the reads, with the slowest one never hedged; in 33% the trip to the gateway; and in 6% reads with an overdue one.
Waits for an epoch, and held or long reads, were under 1% together. There were 17 waits for a write latch per 100 reads, which the trace does not time; but on the least starved half a first read took 2.9 ms at the median, like a bare round trip.

| Gateways, by withheld cores | Withheld | Share of answers | Share of failures | Round trip p50, ms | Answer p50; p99, ms | Hedge delay p50; p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| The least starved 90 | 0.30 | 51% | 5% | 2.9 | 17; 97 | 18; 79 |
| The next 72 | 0.86 | 40% | 25% | 4.4 | 23; 157 | 27; 141 |
| The most starved 18 | 1.75 | 8% | **68%** | 11.8 | 49; 232 | 69; 209 |

The last group had 61% of the slowest 1%, and still nearly its full share of the queries. A driver has about 60 queries in flight for 180 gateways, so balancing by the fewest unanswered ones hardly sees a slow gateway.
`/readyz` failed 143 times on 42 gateways. The other 162 gateways' queries had a p99 of 142 ms, and 0.15% failed.

### Where an event waits

A batch's request took 246 ms on average. The leader held it for 79 ms, for its predecessors in the stream or the throttle; the producer spreads one ordered stream over all gateways, the starved ones included.
An epoch then took 19 ms to its seal, 27 ms to its commit and 76 ms to its close, which is committed too. An epoch was sealed every 49 ms. A WAL sync took 2.6 ms.

## The experimental switches

Each variant ran three times for 4 s, in a fixed rotation, at peak load.

| Variant | p50, ms | p99 of each run, ms | Failed | Busy cores per machine |
| --- | --- | --- | --- | --- |
| All off | 19 | 180, 169, 198 | 0.52% | 1.29 |
| Workers poll for 5 ms | 19 | 176, 183, 173 | 0.43% | 1.94 |
| Hedge a silent server's reads together, and second holds; check every 0.5 ms | 19 | 160, 195, 166 | 0.41% | 1.34 |
| Both | 20 | 153, 206, 145 | 0.41% | 1.78 |
| Those hedges, after a fixed 7 ms | 18 | 198, 223, 211 | 0.95% | 1.39 |
| Every read goes to two replicas | 19 | 198, 242, 202 | 0.89% | 1.57 |
| Read an epoch 60 ms older | 22 | 145, 215, 156 | 0.48% | 1.34 |
| **The client** repeats a query on another gateway after 20 ms, without a budget | 26 | 75, 156, 142 | **0.015%** | 1.52 |

No change of the server gained more than the noise, which is about ±30 ms. **Wrong guess:** that a second replica brings the p99 near 84 ms. Both variants that send many more reads were worse in all three runs,
and the probe's p99 rose with them, from 90 to about 120 ms. A second replica cannot help when the gateway's own machine is the slow one.

## Faults and overload

The baseline is the peak phase: a p99 of 191 ms, with a worst second of 360 ms, and 0.46% failures. A smaller effect would not show.

| Case | Result |
| --- | --- |
| A server is killed for 15 s | p99 198 ms, worst second 219 ms (target 50); 0.51% failed. |
| It restarts | **57 s** (target 20), 44 of them for the checkpoint, on a machine that lost 1.1 cores. |
| The leader changes, 12 s after the kill | Its successor lost about a core, although one member lost a quarter. **Staleness was up to 2.2 s**, until the leadership returned 11 s later. |
| All replicas of a partition pause for 10 s | 9.0% failed, where about 8.3% read it. The others had a p99 of 128 ms, and staleness stayed within 1.8 s. Failures were back at the baseline within 2 s of the resume. |
| A server pauses for 10 s | Not measured: the script paused a peer of the replica that was still restarting. That partition lost its majority, and acknowledgements rightly stopped for 11 s. |
| 12 clients scan the largest merchant's 5 million payments | Ingestion kept its rate, with staleness within 0.74 s. **The scans starved:** a median of 2.1 s, and 9 of 55 exceeded 10 s. |
| The same with a costly predicate | Ingestion again kept its rate. **None of 12 scans finished in 10 s.** The hub's most starved replica fell behind: its epochs waited 506 s in sum, and its peers' 4 and 6 s. |

The scans got about a fifth of a core on each replica, which is `background_read_cpu_percent` of the one active worker, while two workers idled.

| Offered events/s; queries/s, for 12 s each | Acknowledged; answered | Query p50; p99, ms | Failed | Worst second's staleness p99 |
| --- | --- | --- | --- | --- |
| 250,000; 79,000 | 246,000; 78,600 | 22; 176 | 0.37% | 0.9 s |
| 250,000; 157,000 | 247,000; 156,000 | 37; 202 | 0.50% | 0.5 s |
| 375,000; 59,500 | 369,000; 59,300 | 24; 180 | 0.42% | 1.3 s |
| 500,000; 40,000 | 493,000; 40,000 | 15; 114 | 0.11% | 0.8 s |
| 500,000; 79,000 | **445,000**; 78,900 | 21; 150 | 0.20% | 1.9 s |
| 1,000,000; 40,000 | **678,000**; 39,700 | 24; 176 | 0.34% | 3.9 s |
| 1,000,000; 157,000 | **816,000**; 156,000 | 45; 198 | 0.44% | 9.2 s |
| 1,000,000; 313,000 | **612,000**; 302,000 | **97**; 283 | **3.5%** | 11 s |

Ingestion gives way first. It was throttled for one slow partition, a different one in each of four samples, and only once the hub's; the staleness includes the producer's backlog.
At 313,000 queries/s, 94% of the failures were deadlines and 0.6% `THROTTLED`. The median round trip had risen to 14 ms and the drivers waited for their CPUs, so that row is not the servers' limit alone.
No server crashed, and the last phase at peak load was like the first.

## What the speed work should do first

**The machines mostly wait, so change how they coordinate.** Operators are 0.7% of a typical query. The p99 is already at the limit of this network for today's round trips, and even the least starved tenth of these machines would give 21 ms.
So 20 ms cannot be shown on such hosts, and a repeat must report its own probe beside its p99.

1. **Keep clients off a starved gateway.** A tenth of the gateways cause two thirds of the failures. Let such a gateway stay unready for as long as it is slow, and let clients balance by latency and repeat a late query within a budget.
   The client's repeat was the only switch with a clear gain: 35 times fewer failures. It is no gain of the server, and is to be reported separately.
2. **Cross fewer machines.** A query has 3.3 sequential round trips and 5.6 reads, and each is a draw from that tail. System calls and the tunnel take more CPU time than computing, and extra reads made the p99 worse.
3. **Shorten the stream's path,** which takes five times its limit: send an ordered stream through few, quiet gateways, and hand the leadership only to a quiet member.
4. Leave polling and earlier hedges until a run on quieter hosts shows a gain. The load meets its target; parallel checkpoints and no barrier before them would be its next steps.

**This contradicts the planned order,** which was hub writers, cold aggregates, slow machines, and then less work per checkout. For the main job, slow machines come first, and by other means than the planned polling and hedging.
Scans of the hub did not slow ingestion here. That does not refute CRASH-104, whose scans are short and many, and the standard profile has no stored query set whose aggregates could be cold. Both stay bugs, but neither sets this p99.
