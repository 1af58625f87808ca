# Figures up to version 0.3.0

The manual's summaries of the runs of 0.1.0 to 0.3.0, with their commits, methods and comparisons. They moved here when the manual had become a log of runs.
[Performance](../../docs/performance.md) keeps the newest measurement of each figure. Later code was measured [on one machine](limits-after-speed-changes.md) and [on 180](time-table-after-speed-changes.md).

All runs used a 32-core AMD EPYC virtual machine, shared with the driver. *Peak load* is 40,000 queries/s beside 250,000 events/s.
Its hypervisor sometimes *withheld* cores, which raises every latency. No checked answer was wrong. The journal has all runs of [0.1.0](runs-0.1.0.md),
[0.2.0](runs-0.2.0.md), [cluster version 4](runs-cluster-version-4.md) and [0.3.0](runs-0.3.0.md).

## One machine at peak load

The cluster has 60 partitions × 3 replicas on six servers, with TLS on every link. These are three runs of `scripts/bench --scale 1 --seconds 180` at `c44e3742`,
alternating with 0.2.1. Compare latencies only between runs with similar withheld cores.

| Standard profile | 0.3.0 | Target | 0.2.1 |
| --- | --- | --- | --- |
| Withheld cores | 0.0, 2.0, 6.3 | | 0.2, 6.6, 0.1 |
| Query p99, ms | 2.7, 11, 75 | **2, missed** | 5.8, 195, 5.2 |
| Staleness p99, ms | 27, 53, 252 | | 39, 1,180, 44 |
| Payment to score p99, ms | 26, 53, 201 | **16, missed** | 39, 332, 45 |
| Server cores | 13.6, 14.0, 13.7 | **7, missed** | 17.3, 15.4, 17.6 |
| Bytes per edge at peak | 51 to 52 | | 51 to 53 |
| Load of 120 million edges, s | 68, 77, 68 | | 170, 151, 125 |
| Failed queries, of 7.2 million | 0, 2, 2,589 | **720, missed once** | 0, 50,569, 0 |

In one run at scale 0.25 without TLS, the first baseline (`3145407`) took 9.9 cores and 107 bytes per edge. It lost 5 cores, and its p99 was the timeout of 200 ms.

At `b49d1c7b` and scale 0.25, one search with `--seconds 4 --capacity` reached 120,000 queries/s (**target 400,000, missed**), and another 599,000 events/s (**target 2,000,000, missed**).
In three runs of 12 or 15 s each, the servers took 12.7 to 13.4 cores over HTTP, 13.9 to 14.4 with events from Kafka, and 17.7 to 18.5 over Bolt (**target 1.3 times HTTP, missed**).
That driver pipelined Bolt transactions, whose p99 was 20 to 29 ms.

`--profile production --scale 0.25` ran for 20 s, and for 15 s at the earlier commit `4859af20`. Runs this short miss checkpoints and garbage collection.
The targets are for scale 1, and the bytes include 1.4 million flagged accounts at any scale.

| Production profile | `013b2f1f` | `4859af20` | Target | 0.2.1 |
| --- | --- | --- | --- | --- |
| Withheld cores | 3.3 | 0.1 | | 5.1, 0.0 |
| Query p99, ms | 25 | 6.1, 5.4, 6.6 | **5, missed** | 154, 35 |
| Staleness p99, ms | 459 | 38, 33, 39 | | 6,029, 197 |
| Server cores | 17.6 | 19.7 | **12, missed** | 18.7, 20.7 |
| Bytes per edge at peak | 142 | 138 | **96, missed** | 162 |

## Whole checkouts

Runs of `scripts/bench --profile checkout`, for 8 to 10 s, beside 250,000 events/s. **The targets are missed:** 30,000/s at a p99 of 20 ms, for 0.5 ms of CPU each.
[The limits after the speed changes](limits-after-speed-changes.md) has later code, which had no run with carried payments (target: 10,000/s at 30 ms).

| Commit, scale | Offered checkouts/s | Withheld cores | p99, ms | Later than 50 ms, or failed | CPU per checkout, ms | Server cores |
| --- | --- | --- | --- | --- | --- | --- |
| `e7eae769`, 0.5 | 3,000 | 0.1, 0.4 | 18, 19 | 0, 0 | 2.3, 2.6 | 16.3, 17.2 |
| | 6,000 | 0.0, 1.6 | 28, 98 | 0.07%, 8.5% | 2.1, 2.3 | 22.0, 23.1 |
| `c44e3742`, 0.25 | 3,000 | 9.8 | Timeout | 44% | 2.8 | 16.8 |
| | 12,000, of which 7,900 were answered | 2.4 | Timeout | 89% | 1.9 | 23.7 |

## Faults at peak load

One run each of `scripts/bench --scale 0.25 --fault NAME`, for 20 or 30 s. A fault lasts 10 s. No event was lost or repeated.
Each storage server is also a gateway. Bold figures **miss their targets:** 10 ms for p99, and for staleness 200 ms, or 500 ms with a leader's fault.

| Fault | Worst second's p99 of the answered queries, ms | Worst second's staleness p99, ms | Failed queries |
| --- | --- | --- | --- |
| *At `c44e3742`, with 2.7 to 4.5 cores withheld, and a p99 of 4 to 14 ms before the fault* | | | |
| A server is killed | **17** | 68 | 106, all its own clients' |
| It is paused | 7, and **47** when it resumes | 172 | 45, likewise |
| It is cut off from the other servers | **12**, and **29** when it returns | 154 | 2,525, likewise |
| A partition's three servers are paused | **52** (target: 50), and 205 when they resume | 1,802 (target: 2,000) | 414,000 |
| *At `c94d669c` and `b7bd062e`, with none withheld* | | | |
| A server's disk is slow | 5.8 | 38 | 0 |
| The leader is killed; paused; cut off; slow | 3.6; 3.9; 4.5; 3.6 | 124; 401; 406; 53 | 0 |

## Against other databases

Single runs of `scripts/bench-peers` on the same 8 cores: the standard profile at `b49d1c7b`, and the others at `c94d669c`.
On the production profile, PostgreSQL never met the p99 limit of 10 ms, nor did FalkorDB on the mix. Neo4j has no completed run.

| Workload | Throughput over the peer's | Target |
| --- | --- | --- |
| PostgreSQL 18.6, standard mix | 6.2×: 152,000 against 24,400 queries/s | **12×, missed** |
| The same with 16 queries in flight | 3.1× | **4×, missed** |
| The worst of the four queries that ran alone | 3.3×; 1.8× against PostgreSQL's best earlier run | **4×, missed** |
| Production mix | 13.8×: 148,000 against 10,700 queries/s | 12× |
| 37 other queries (`--breadth 200000`) | 2.7× in the geometric mean; five were slower, the worst at 0.31×. The two worst have since been [optimized](query-breadth.md). | **1× for the worst, not shown** |
| FalkorDB 4.16.3, standard mix | 197× | 12× |

## Live events beside a backfill

In one run of `scripts/bench --scale 0.1 --seconds 8 --backfill 24000000` at `4859af20`, an import raised the live acknowledgements' p99 from 28 to 45 ms, within the target of twice as much.
It took 393,000 rows/s, which is 39% of its rate without a limit; **the target of 70% is missed.** Without a limit, that p99 was 2,720 ms.

## 600 million edges on one machine

One run of `scripts/bench --scale 5 --replicas 1` at `c2dca83b`, on a 32-core AMD EPYC virtual machine with 126 GiB: a bulk load, and then
40,000 queries/s and 250,000 events/s for 60 s, during which the hypervisor withheld 0.3 cores. No query failed, and none of 48,145 checked answers was wrong.

| Figure | Measured |
| --- | --- |
| Load | 173 s |
| Query p50; p99; p99.9 | 1.2; 5.2; 8.5 ms |
| Staleness p99 | 30 ms |
| Server cores | 21.2 |
| Bytes per edge after the load; at peak | 42.9; 44.6 |
| Peak memory; peak disk space | 29; 35 GiB |

## Kafka at peak load

Three runs of `scripts/bench --kafka --seconds 20` at `f3405b87`, on such a machine together with three Apache Kafka brokers. One partition carries
250,000 events/s as business messages, beside 40,000 queries/s. None of those queries failed, and none of 48,099 checked answers was wrong.
The hypervisor withheld 1.4 cores in the first run.

| Figure | Measured |
| --- | --- |
| Query p99 | 11, 6.5, 6.5 ms |
| Staleness p99 | 1,081, 1,147, 1,147 ms |
| Server cores | 15.8, 15.3, 15.9 |

Ingestion stalls once in each run for 1.3 s, much as in 0.2.1, and 235 to 297 of the 2,000 queries with `min_positions` fail.
The stall comes when the brokers, which share the cluster's disk, finish a log segment of 1 GiB. With their logs on a memory file system it was
absent, and staleness p99 was 152, 70 and 76 ms. Give brokers their own disks.

## Import, backup and restore

These are three runs of `f3405b87` on 60 partitions × 3 replicas, with six storage nodes and two gateways. The graph of `epochgraph-bench csv --scale 0.1` has 12 million edges,
in 650 MiB of CSV files that were in the page cache.

| Command | Seconds |
| --- | --- |
| `import`, as a bulk load | 6.0, 6.5, 7.2 |
| `import --online` | 6.9, 7.7, 7.8 |
| `backup`, at 22 bytes per edge | 1.7 |
| `restore` | 6.0 to 6.1 |

## Late replies

With 4,800 expensive queries in flight on an otherwise idle machine, 1 reply in 201,000 missed its deadline, by 1.4 ms. When 12 servers and their clients
shared 8 cores, up to 3% were late, the worst typically by 20 to 50 ms and once by 209 ms. 60 MB of parameters delay a gateway's other replies by about 40 ms.

## Beside other work

Only 0.1.0, which pinned its threads and exchanged reads through shared memory, was measured beside scans, a rebuild or a backup.
Its [worst one-second p99](runs-0.1.0.md) was 5.8 ms.

## Separate machines

The remaining figures, except those of one partition, are from AMD EPYC virtual machines on a tunnelled network, with round trips of 2 to 4 ms when idle
and 3 to 15 ms under load. The machines are noisy: the same run gave a p99 of 20 ms and, three minutes later, 69 ms.

## One partition of 25 billion edges

`scripts/bench-full-size --profile checkout --partitions 1 --scale 3.47` at `70e8aa77`, on one idle 32-core machine with 126 GiB: 416 million edges, and a checkpoint of 28 GB.
It ran for 4 minutes, not 15, and no answer was checked. The [journal](checkpoint-write-ratio.md#full-size) has the options.

| Figure | Measured | Target |
| --- | --- | --- |
| Bytes per edge after the load; at peak | 88.4; 95.4 | 96 |
| Failed checkouts, of 1,667/s | 8 to 10%, probably from [CRASH-83](../../README.md#known-issues) | **0.01%, missed** |
| Restart with the WAL of 15 minutes (0.5 GB); with 4.1 GB | 26 to 27 s; 49 to 54 s | **20 s, missed** |
| Checkpoint writes over WAL writes | None during 4.1 GB of WAL; one is due after 7.1 to 7.8 GB | 4 |
| Rebuild, at a fifth of the size | 28 s | **120 s at full size, not shown** |
| CPU time of a checkout on a merchant with 100 million edges | 6 to 9 ms, and half of them failed | **1 ms, missed** |

The longest WAL would restart in about 75 s, and more slowly on fewer cores. A higher [`checkpoint_max_write_ratio`](../../docs/durability.md) shortens it.

## Three sites

Single runs of `225fb1c6` with the checkout profile at scale 5, on 24 machines with 8 cores at three sites 30 ms apart. **The target of 100,000 checkouts/s at a p99 of 20 ms, beside 400,000 events/s, is missed.**
None of 319,522 checked answers was wrong, and no acknowledged event was lost. The [journal](three-sites-after-the-hot-partition.md) has every run.

The hypervisor withheld about 1.2 cores per machine and over 4 on the worst, and idle round trips inside a site had a p99 of 2 to 22 ms. On quieter hosts, `7ce944aa` had a p99 of 30 to 57 ms at 6,100 checkouts/s.
Quiet hosts would not suffice: a checkout costs 1.9 ms of CPU, so 100,000/s need more than the 128 cores of two sites. The largest merchant's partition limits the event rate.

| Offered checkouts/s; events/s | Answered; acknowledged | p50 by site, ms | p99 (target 20), ms | Failed (target 0.01%) | Staleness p99 (target 150 ms) |
| --- | --- | --- | --- | --- | --- |
| 1,500; 100,000 | All | 16 to 42 | **58 to 116** | 0 | **231 ms** |
| 6,000; 100,000 | 6,000; all | 24 to 57 | **110 to 147** | **Up to 0.1%** | **263 ms** |
| 12,000; 100,000 | 12,000; all | 48 to 80 | **172 to 195** | **0.1 to 0.8%** | **342 ms** |
| 24,000; 100,000 | 22,300; all | 97 to 128 | **The timeout of 200** | **2 to 16%** | **483 ms** |
| 36,000; 100,000 | 27,000; 92,000 | 118 to the timeout | **The timeout** | **9 to 53%** | **1.1 s** |
| 6,000; 400,000, two runs | 5,700; **213,000** and 5,800; **337,000** | 46 to 127 | **182 to the timeout** | **0.8 to 8%** | **7.6 and 2.9 s** |

Staleness is that of the median second. Even in the first row, **2 to 36% took over 50 ms (target 0.05%)**. The faults had 6,000 checkouts/s and 100,000 events/s:

| Fault | Measured | Target |
| --- | --- | --- |
| A server is killed, paused or delayed by 60 ms | **Its site's p99 was the timeout**, and 3 to 4% failed there | Worst second 100 ms |
| It loses 10% of its packets | **p99 165 ms; worst second the timeout**; 0.6% failed | The same |
| It stays dead (at `bd7ed2fc`) | Its replicas were rebuilt within 201 s | No operator |
| The leader's site is cut off for 5 minutes, and its load moves | The slowest acknowledgement took 0.98 s | 1.5 s |
| The other sites meanwhile | **p99 120 and 159 ms** (111 and 145 before); 0.1 to 0.3% failed | 50 ms |
| That site returns | All its replicas served after 110 s; the others kept their p99 | 300 s |

## Twelve machines at peak load

Version 0.2.0 (`c931f4b`) ran on twelve 8-core machines in three zones with the defaults of `config generate`: 60 partitions × 3 replicas, scale 1,
40,000 queries/s and 250,000 events/s from [seven drivers](runs-0.2.0.md#twelve-machines-before-the-work-on-epoch-latency).
Each cell has three runs of 15 or 20 s. None of 4,492 checked answers was wrong.

| Figure | Target | Production profile | Standard profile |
| --- | --- | --- | --- |
| Query p50, median driver, ms | **8, missed** | 15, 14, 14 | 11, 10, 10 |
| Query p99, median driver, ms | **20, missed** | 45, 40, 40 | 66, 24, 29 |
| Query p99, worst driver, ms | | 47, 45, 44 | 87, 80, 50 |
| Staleness p99, ms | | 209, 303, 186 | 401, 172, 160 |
| Payment to score p99, ms | **50, missed** | the timeout of 200 | 244, 180, 170 |
| Failed queries | 0.01% | 2, 38, 4 of 800,000 | 5, 26, 0 of 600,000 |
| Resident bytes per edge and replica | production: **96, missed** | 117 | 46 |

The network sets most of the latency: at scale 0.3, p99 was 19 ms with only 4,000 queries/s and no events.

### Faults under that load

Production profile, one run each. The figures are those of the worst second of the worst driver.

| Fault | Clients | Query p99 (target 50) | Staleness p99 (target 1 s) | Failed queries |
| --- | --- | --- | --- | --- |
| A server is killed | Of all machines | 56 ms | 331 ms | 120 |
| A machine loses 10% of its packets for 15 s | Of all machines | 69 ms | 352 ms | 144 |
| The leader's machine has 150 Mbit/s for 15 s | Of all machines | 227 ms | 1.7 s | 1,455 |
| The same | Of the other machines | 82 ms | 786 ms | 0 |

## Measured only on 0.1.0

The [journal](runs-0.1.0.md#separate-machines) has the method and every run.

| Test | Result |
| --- | --- |
| 1,028 servers, at 250,000 events/s | All were ready in 9.8 s, and staleness p99 was 193 to 211 ms. Query p99 stayed within 50 ms only at 1,000 queries/s. |
| From 6 to 12 to 24 storage machines | The answered query rate grew by at least 2.1 and 1.7 times. Capacity within 50 ms grew by 2.0 and **1.69 times (target 1.7)**, and a second series never met 50 ms. Ingestion does not scale in proportion. |
| The rebuild of one partition of production size | 97 s |
