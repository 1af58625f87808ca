# Benchmark runs of version 0.2.0

The runs behind [the summary of this version](figures-up-to-0.3.0.md), and those of earlier commits of this version.

## One machine, before the work on epoch latency

Commit `2502473` on a 32-core AMD EPYC virtual machine, with the driver: 60 partitions × 3 replicas on six servers in
three zones, TLS on every link, 40,000 queries/s and 250,000 events/s. Each cell has two runs, which alternated. No query
failed, and none of 88,295 checked answers was wrong. The hypervisor withheld 3.5 cores in the first standard run.

```sh
scripts/bench --scale 1 --seconds 20
scripts/bench --profile production --scale 0.25 --seconds 15
scripts/bench --scale 1 --seconds 20 --server RELEASE_BINARY \
  --cluster-args='--gateways 6 --colocate-gateways --set pin_threads=false'
```

| Figure | Standard profile | Its target | Standard, 0.1.0 | Production profile, scale 0.25 | Its target, at scale 1 |
| --- | --- | --- | --- | --- | --- |
| Query p50, ms | 1.5, 0.69 | | 2.6, 2.0 | 7.5, 7.2 | |
| Query p99, ms | 6.7, 3.3 | **1, missed** | 11, 9.9 | 32, 33 | **3, missed** |
| Slowest template's p99, ms | 8.8, 5.3 | | 15, 13 | 41, 43 | **10, missed** |
| Staleness p99, ms | 33, 34 | **20, missed** | 130, 135 | 111, 154 | |
| Payment to score p99, ms | 33, 34 | **20, missed** | 135, 139 | 124, 164 | |
| Server cores | 14.4, 14.0 | **8, missed** | 7.4, 7.4 | 21.1, 21.8 | 1.5 × standard |
| CPU per query, µs | 175, 222 | | 74, 67 | 138, 164 | |
| CPU per event, µs | 30, 21 | | 18, 19 | 62, 61 | |
| Bytes per edge at peak | 46, 46 | 53 | 46, 46 | 162, 164 | **96, missed** |
| Load, s | 120, 110 | | 148, 133 | 63, 57 | |

At this load the servers use **1.9 times the CPU of 0.1.0**. Most of the increase comes from the workers, which halve
the latency. Three alternating runs of `5d577b7` at `--scale 0.1 --seconds 8`:

| Configuration | Server cores | Query p50, ms | Query p99, ms | Staleness p99, ms |
| --- | --- | --- | --- | --- |
| Default | 13.0, 12.9, 13.6 | 0.70, 0.68, 0.83 | 3.2, 3.0, 3.7 | 20, 19, 22 |
| `worker_threads = 0` | 8.9, 8.4, 9.0 | 1.8, 1.2, 2.3 | 7.3, 5.4, 9.2 | 25, 21, 26 |
| Version 0.1.0 | 7.5, 7.4, 7.4 | 1.4, 3.0, 2.9 | 5.8, 11, 12 | 69, 125, 128 |

The production profile's bytes include 1.4 million flagged
accounts at any scale; the next section has the figure at scale 1.

## Twelve machines, before the work on epoch latency

The virtual machines (AMD EPYC) are noisy:

- Their network is tunnelled. An idle round trip takes 2 to 4 ms and a loaded one 3 to 15 ms, and the
  tunnel costs each machine more CPU time than its node does.
- Machines differ in speed by a factor of two, and their hosts withhold CPU time for minutes. The same
  commit, load and machines gave a p99 of 20 ms and, three minutes later, 69 ms.

Commit `c931f4b`: twelve 8-core machines in three zones with the defaults of `config generate`, 60 partitions ×
3 replicas, scale 1, 40,000 queries/s and 250,000 events/s. An idle TCP round trip had a p50 of 2.0 ms and a
p99 of 5.6 ms. One driver sent the events and 1,000 queries/s, and six others 6,500 queries/s each:

```sh
OPTIONS="--state-dir state --url https://GATEWAY:7474... --ca-file ca.crt"
epochgraph-bench load $OPTIONS --profile PROFILE --scale 1
epochgraph-bench follow $OPTIONS --profile PROFILE --query-rate 6500 --pipeline-depth 1 --connections 24
epochgraph-bench run $OPTIONS --start-seq SEQ --query-rate 1000 \
  --batch-ms 5 --send-interval-us 200 --pipeline-depth 4 --connections 24
epochgraph-bench check --state-dir state
```

Each cell has three runs, of 15 s (standard) or 20 s (production), in milliseconds. The standard runs alternated with
0.1.0 on the same machines. The oracle checked 4,492 of the first driver's answers; none was wrong.

| Figure | Target | Production profile | Standard profile | Standard, 0.1.0 |
| --- | --- | --- | --- | --- |
| Query p50, median driver | **8, missed** | 15, 14, 14 | 11, 10, 10 | 12, 12, 10 |
| Query p99, median driver | **20, missed** | 45, 40, 40 | 66, 24, 29 | 29, 32, 37 |
| Query p99, worst driver | | 47, 45, 44 | 87, 80, 50 | 59, 56, 55 |
| Staleness p99 | | 209, 303, 186 | 401, 172, 160 | 91, 112, 315 |
| Payment to score, p99 | **50, missed** | the timeout of 200 | 244, 180, 170 | 93, 116, 201 |
| Failed queries (count) | 0.01% | 2, 38, 4 of 800,000 | 5, 26, 0 of 600,000 | 0, 0, 52 |
| Resident bytes per edge per replica, after the runs | production: **96, missed** | 117 | 46 | |

On the standard profile, the difference from 0.1.0 is smaller than that between runs. On the production profile,
0.1.0 answered 11,000 to 11,800 of the 40,000 queries/s of a single driver, with a staleness p99 of 6.9 to 8.7 s and
328 bytes per edge. Its load took 509 s, against 224 s.

The network sets most of the latency: at scale 0.3, p99 was 19 ms with only 4,000 queries/s and no events.

### Faults under that load

Production profile, one run each. The figures are those of the worst second of the worst driver.

| Fault | Clients | Query p99 (target 50) | Staleness p99 (target 1 s) | Failed queries |
| --- | --- | --- | --- | --- |
| A server is killed | Of all machines | 56 ms | 331 ms | 120 |
| A machine loses 10% of its packets for 15 s | Of all machines | 69 ms | 352 ms | 144 |
| The leader's machine has 150 Mbit/s for 15 s | Of all machines | 227 ms | 1.7 s | 1,455 |
| The same | Of the other machines | 82 ms | 786 ms | 0 |

The leader hands over within a second. The gateway on its machine goes on serving over the slow link, and a
stream with requests on that gateway waits for them.

## 180 one-core machines

Commit `9099056` and 0.1.0 on the same virtual machines, with five 4-core machines for the sequencers: 330 partitions × 3 replicas and
33 gateways, scale 0.05, 1,000 queries/s and 250,000 events/s. One run of 12 s each; answers were not checked.

| Figure, ms | `9099056` | 0.1.0 |
| --- | --- | --- |
| Query p50 | 9.6 | 10.2 |
| Query p99 | 46 | 91 |
| Staleness p99 | 201 | 244 |

With 180 servers that had both roles, at scale 1, p99 was 36 to 43 ms at 10,000 queries/s. At 40,000/s they and the six drivers were
overloaded: p99 exceeded 200 ms, and 1.4% of the queries failed. 0.1.0 did not finish on that layout in the 62 s allowed, so there is no comparison.

## One hub

Commit `49dab87`, on the 32-core machine with a load average near 100. Three runs of
`partition-bench --profile production --scale 1 --flagged-accounts 14000 --hub-owner --seconds 70`. Each figure is one thread's elapsed time
for the storage read, the median of nine, in milliseconds. The results were equal across runs; no oracle checked them.

| Read | Latest epoch | 60 ms old | 2 s old | 60 s old |
| --- | --- | --- | --- | --- |
| Count and sum of 10 minutes | 0.0045, 0.0046, 0.0045 | 0.026, 0.026, 0.016 | 0.61, 1.3, 1.1 | 384, 813, 447 |
| Distinct cards of the last minute | 0.0014, 0.0015, 0.0015 | 0.0045, 0.0045, 0.0028 | 0.023, 0.031, 0.045 | 133, 164, 156 |
| All distinct cards | 0.0019, 0.0018, 0.0019 | 0.013, 0.012, 0.009 | 0.024, 0.031, 0.047 | 936, 1,217, 958 |
| Distinct cards of the minute before the last | 8.7, 7.9, 8.7 | 8.2, 9.4, 6.0 | 7.1, 12, 13 | 40, 45, 37 |

After deleting a tenth of the cards, the purge of the hub's partition took 6.1, 9.9 and 6.8 µs per half-edge, inflated by the host's load.

## Sub-requests of the two profiles

Commit `49dab87`; one run for each profile and each of the seven standard queries, equivalent to
`scripts/bench --profile P --scale 0.02 --seconds 3 --query-rate 1000 --event-rate 5000 --template T`. With the standard weights, a query had
1.906 sub-requests on the production profile and 1.909 on the standard one. No query's ratio exceeded 1.00, and none of 948 checked answers was wrong.

## Twelve machines at `f705abc`

Standard profile, scale 1, default settings; an idle round trip had a p50 of 2.5 ms and a p99 of 5.4 ms. One loader took 63 s. One `run` driver sent the
events and 1,000 queries/s, and 13 `follow` drivers 3,000/s each. Over all runs, none of 3,910 checked answers was wrong.

| Three runs of 15 s, without errors | Milliseconds |
| --- | --- |
| Query p50 | 10.4, 10.4, 10.9 |
| Query p99, median driver | 24, 26, 29 |
| Query p99, worst driver | 26, 29, 31 |
| Staleness p99 | 58, 67, 68 |
| Payment to score, p99 | 61, 74, 76 |

In steps of 6 s with `--pipeline-depth 16 --send-interval-us 1000 --connections 8`, p99 was 39 ms at 101,000 queries/s, 73 ms at 201,000/s, and
112 ms with 93 errors at 302,000/s. No rate in between was tried.

One run of 112 s had these faults, of 8 to 10 s each. The median driver includes connections to the faulty machine. 1,272 of 4.5 million queries failed.

| Fault | Worst second's query p99, ms | Worst staleness, ms | The gateway failed `/readyz` for its link |
| --- | --- | --- | --- |
| A machine is paused | 126 | 459 | |
| A machine is delayed by 60 ms | 35 | 356 | yes |
| A machine loses 10% of its packets | 81 | 852 | yes |
| The leader's machine has 150 Mbit/s | 201 in the first second, then 65 | 483 | yes |
| A zone is cut off | 44 | 225 | |
| The leader's machine is killed | 42 | 109 | |

The production profile, on the same machines: one loader took 149 s, and an edge took 114 resident bytes after the runs. None of 1,369 checked answers was wrong.

| Three runs of 20 s, without errors | Milliseconds |
| --- | --- |
| Query p50 | 15, 13, 13 |
| Query p99, median driver | 43, 35, 35 |
| Query p99, worst driver | 47, 38, 38 |
| Staleness p99 | 145, 109, 110 |
| Payment to score, p99 | 154, 119, 119 |

### Adding machines

Standard profile at scale 0.25, with the pipelined drivers; one unchecked run of 5 s per cell, which is the query p99 in milliseconds.

| Machines | 40,000/s | 100,000/s | 150,000/s | 200,000/s |
| --- | --- | --- | --- | --- |
| 6 | 30 | 31 | 38 | 54 |
| 12 | 24 | 34 | 50 | 69 |
| 24 | 27 | 43 | 57 | 77 |
| 12, version 0.1.0, afterwards and not alternated | 27 | 55 | Overloaded: 116,000/s answered | |

Throughput was not the limit: 12 and 24 machines answered 300,000/s, the latter at a p99 of 130 ms. More machines mean more hops. The shares of
the 13 drivers and of the shared network were not separated.

## One machine at `3d52bfd`

The 32-core virtual machine, six servers, TLS and peak load. *Withheld* is the CPU that the hypervisor took, in cores. Times are in milliseconds.
All standard runs at scale 1 used one load, which took 82 s and left 41 bytes per edge; none of their 176,850 checked answers was wrong. The production runs were not checked.

| Figure | `--scale 1 --seconds 20` | `--seconds 8 --hub-rate 200000` | `--profile production --scale 0.4 --seconds 20` |
| --- | --- | --- | --- |
| Withheld | 7.0, 5.6, 1.6 | 0.0 | 0.6, 0.2 |
| Query p50 | 6.4, 4.1, 1.9 | 1.0 | 3.4, 3.1 |
| Query p99 | 42, 51, 13 | 4.7 | 14.7, 13.2 |
| Query p99.9 | 67, 110, 26 | | |
| Staleness p99 | 80, 158, 34 | 21 | 40, 36 |
| Payment to score, p99 | 97, 172, 35 | 21 | 42, 39 |
| Acknowledgement p99 | | 25 | |
| Server cores | 13.5, 13.3, 11.9 | 11.0 | 17.4, 17.8 |
| µs per query; per event | 163, 174, 154; 28, 25, 23 | | |
| Bytes per edge at peak | 45, 48, 48 | 49 | 123, 138 |
| Failed queries | 0, 2, 0 | | |

`--seconds 3 --capacity events`, with at most 0.1 withheld, gave a query p99 and staleness p99 of 7.2 and 30 at 400,000 events/s, 6.3 and 31 at 490,000,
11.4 and 41 at 600,000, and 27 and 104 at 900,000, of which 882,000 were acknowledged. A timeout ended the search.

`--seconds 4 --capacity queries` had 6.5 to 7.8 withheld, and yields no capacity: 82,000 of 150,000 queries/s were answered, and 93,000 of 100,000.
p99 was 74 at 67,000/s, 24 at 44,000/s and 30,000/s, and 6.7 at 20,000/s with 1.5 withheld.

| `--seconds 16 --fault-at 2 --fault` (kills: 35 s) | Withheld | Worst second's p99 | Worst second's staleness p99 | Failed queries | All serving after the fault |
| --- | --- | --- | --- | --- | --- |
| `kill-storage` | 0.0 | 45 | 541 | 18 lost connections | Not within the remaining 23 s |
| `pause-storage` | 5.6 | 49 | 195 | 158 lost connections | 0.1 s |
| `kill-leader` | 0.1 | 15 | 170 | 0 | 1.7 s |
| `pause-leader` | 0.9 | 38 | 467 | 0 | At once |
| `pause-partition` | 0.4 | 246, of the answered | 2,130 | 453,000, the slowest after 516 | 0.14 s; errors lasted about 3 s |

After `kill-storage`, the worst second came 4 s after the restart, and 11 seconds exceeded 10 ms; the recovery probably competes for the shared CPUs and disk.
`pause-partition` pauses three of the six servers, with their gateways.

Alternating runs of `--scale 0.1 --seconds 8` with one driver; none of 57,323 checked answers was wrong. `8fb956f` had
`--cluster-args='--gateways 6 --colocate-gateways --set pin_threads=false'`, and `3145407` had `--gateways 6`. The six single-threaded servers of 0.1.0
are near saturation here; on an earlier host their p99 was 6 to 12 ms.

| Figure | `3d52bfd` | 0.1.0, `8fb956f` | Baseline, `3145407` |
| --- | --- | --- | --- |
| Withheld | 0.1, 2.2, 8.1 | 0.1, 0.1, 0.0 | 1.8, 0.7, 3.7 |
| Query p50 | 1.0, 3.0, 10 | 47, 19, 6.7 | 11, 4.7, 12 |
| Query p99 | 5.5, 12.5, 82 | 201, 122, 31 | 40, 16, 69 |
| Staleness p99 | 22, 31, 116 | 1,376, 819, 303 | 122, 26, 227 |
| Payment to score, p99 | 21, 33, 141 | 582, 340, 209 | 133, 33, 201 |
| Failed queries | 0, 0, 4 | 23,274, 600, 0 | 0, 0, 0 |
| Server cores | 12.1, 10.2, 13.8 | 7.4, 7.2, 7.3 | 11.9, 12.3, 11.6 |
| Bytes per edge at peak | 74, 73, 81 | 95, 92, 85 | 132, 131, 130 |
| Load, s | 8.2, 7.7, 7.9 | 22, 19, 15 | 13, 17, 19 |

## One machine at `88bf273`

Another 32-core virtual machine, after the changes to the workers' scheduling. Each column had one load. The runs at scale 0.1 called the runner's classes, with
1 s of warm-up; the options are their equivalents. Kafka had three local brokers, one topic partition and a mapping, and ran directly before HTTP, not alternately.

| Figure, times in ms | `--profile production --scale 1 --seconds 10` | `--scale 0.1 --seconds 6` | The same with `--kafka` |
| --- | --- | --- | --- |
| Withheld cores | 6.2, 6.4, 0.4 | At most 0.1 | At most 0.1 |
| Checked answers; wrong | 24,070; 0 | Not checked | 40,870; 0 |
| Query p50 | 25, 26, 6.0 | 0.58, 0.74, 0.62 | |
| Query p99 | 120, 111, 59 | 3.2, 5.1, 3.7 | 5.5, 6.8, 7.6 |
| The slowest query's p99 | 147, 152, 77 | | |
| Staleness p99 | 2,589, 3,146, 1,065 | 24, 27, 24 | 64, 62, 975 (unexplained) |
| Payment to score, p99 | | 23, 28, 23 | |
| Failed queries | 197, 71, 28 of 400,000 | 0 | 0 |
| Server cores | 16.9, 16.8, 19.2 | 12.6, 13.1, 12.8 | 13.7, 13.7, 13.5 |
| Bytes per edge at peak | 98, 102, 105 | | |

**The production profile did not sustain peak load:** it acknowledged 205,000, 192,000 and 250,000 events/s. The runs directly followed a load of 249 s, which
left 90 bytes per edge. The cause was not isolated.

In steps of 3 s at scale 0.1, p99 was 5.6 at 60,000 queries/s, 6.5 at 85,000, 13.6 at 120,000 and 180 at 170,000, where 3,063 failed. Of 240,000/s, 169,000 were answered
and most others throttled, with a staleness of 81.

Through Kafka, offers of 350,000, 500,000 and 900,000 events/s gave 346,000, 386,000 and 249,000, with a staleness of 89, 1,147 and 2,949. In the last two
the driver's producer was 93 to 95% busy, so 346,000/s is a lower bound.

| Scale 0.1, `--seconds 14 --fault-at 2 --fault` | Worst second's p99 | Worst second's staleness p99 | Failed queries | All serving after the fault |
| --- | --- | --- | --- | --- |
| `cut-off-leader` | 11.9 | 418 | 0 | 0.6 s |
| `slow-disk-leader` | 5.8 | 55 | 0 | At once |
| `slow-disk-storage` | 7.5 | 33 | 0 | At once |
| `cut-off-storage` | 48 | 1,016 | 1,643, not attributed to gateways | 0.85 s |
| `kill-consumer` | 14 | 1,147 | 20 lost connections | |
| `kill-consumer+broker` (20 s) | 324 | 12,100 | 402,000, half of the run | 6.2 s |

## CPU time by kind of event

Commit `49dab87`, production profile at scale 0.02, 60 × 3 on 4 cores of a shared host. A script outside the repository sent four trials of 200,000 events
in requests of 10,000. The figures are µs of all servers per event, less their idle CPU time.

| Event | Trials |
| --- | --- |
| A new edge | 23.5, 26.7, 22.9, 25.9 |
| An indexed update; the first trial creates the accounts | 21.1, 22.4, 30.3, 32.7 |
| A node delete | 110, 93, 107, 87 |

## CPU time of a Kafka mapping

These runs precede mapping on several threads. The CPU time for the first message of each example, in three runs
on a 32-core host with a load average of 70 to 100:

| Example | Bytes | Events | Mapping alone | Reader thread, 6 partitions of Apache Kafka |
| --- | --- | --- | --- | --- |
| `authorizations` | 489 | 3 | 3.8-6.5 µs, 470,000-800,000 events/s | 4.7-5.6 µs, 540,000-640,000 events/s |
| `debezium` | 197 | 2 | 2.0-3.5 µs, 580,000-1,010,000 events/s | 3.5-4.2 µs, 470,000-570,000 events/s |

`build/release/kafka_test --gtest_also_run_disabled_tests --gtest_filter='*CpuTime'` measures the mapping
alone. The last column is the thread's time in `/proc` after a backfill of 300,000 messages. librdkafka's
fetch thread adds 0.5-0.8 µs. A message with one event has a lower rate of events.

## Late replies

With 4,800 expensive queries in flight on an
otherwise idle 32-core machine, 1 reply in 201,000 was late, by 1.4 ms. When 12 nodes and their clients
shared 8 cores, up to 3% were late, the worst typically by 20 to 50 ms and once by 209 ms.

A request's own timeout is
known only once it is parsed, which takes about 7 ms per MB. 60 MB of parameters delay the
gateway's other replies by about 40 ms, and 1,000 new texts in one batch by 70 ms.

## Simulation

At `c931f4b`, 100,800 seeds besides those of CI all passed.

## openCypher TCK

`tests/tck` runs part of the read-only scenarios of the openCypher Technology Compatibility Kit on 1
and 4 partitions, in one process and on real clusters. It derives a schema and events from each
scenario's set-up, and counts each example of an outline as a scenario. It needs the feature files
in `../shared/testdata/opencypher-tck`, and is skipped without them.

```sh
scripts/build epochgraph tck_driver && /usr/bin/python3 -m pytest -s tests/tck
```

| Scenarios | Passed | Refused as unsupported | Deliberate difference | Not expressible | Wrong |
| --- | --- | --- | --- | --- | --- |
| Outside the temporal directory | 1,735 (99.1% of the expressible) | 14, all writes | 2: `properties()` includes `id`; a typing error | 37 | 0 |
| Of those, with a graph | 427 (98.4%) | 5 | 2 | 37 | 0 |
| Temporal | 378 | 367 | 1: an offset in 1818 | 34 | 0 |

Not expressible means several labels on a node, a list or a non-UTC temporal value as a property, or
a property of mixed types. The harness renames the scenarios' own property `id`, declares the names
that only a query uses, and compares datetimes as instants. An expected error must have the code of
its phase (`INVALID_QUERY` at compile time, `EVALUATION_ERROR` at run time) and the message of its
detail. In four scenarios whose query has two errors, the other one is expected. Most refused temporal
scenarios construct a fraction below one millisecond; those also run with the fraction shortened.
