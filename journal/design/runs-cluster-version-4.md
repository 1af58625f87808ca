# Scale 5, Kafka, import and suppression at cluster version 4

Do bulk loads, the exact Kafka rules and the count of suppressed upserts hold the peak rates? All runs used otherwise idle 32-core AMD EPYC
virtual machines with 126 GiB and one disk, shared with the driver. *vCPU wait* is the time for which the host withheld CPUs, summed over them.

## Single runs of `c2dca83b`

| | `--scale 5 --replicas 1` | `--kafka --seconds 20` | `scripts/demo` |
| --- | --- | --- | --- |
| Load, s | 173 | 5.7 | 4.4 |
| Queries/s; events/s | 40,015; 250,000 | 40,022; 250,000 | 20,030; 124,988 |
| Query p99; staleness p99, ms | 5.2; 30 | 8.3; 696 | 1.8; 14 |
| Server cores; stolen cores | 21.2; 0.34 | 16.1; 0.05 | 10.6; 0.02 |
| Failed queries; failed `min_positions` probes | 0; 0 | 0; 142 | 0; 0 |
| Checked answers; wrong | 48,145; 0 | 16,056; 0 | 6,050; 0 |
| Wall time; vCPU wait, s | 260; 24 | 62; 1.2 | 34; 0.3 |

## 0.2.1 and `f3405b87`, alternately

Each of three rounds ran all of the following at scale 0.1. The vCPU wait was 63, 29 and 16 s in the rounds of 0.2.1 (152 to 164 s each), and
84, 6 and 1 s in those of `f3405b87` (about 200 s each), so the tail latencies of the first round say little.

| | 0.2.1 | `f3405b87` |
| --- | --- | --- |
| Mapping `authorizations`, µs | 6.57, 6.42, 6.28 | 8.07, 7.87, 7.89 |
| Mapping `debezium`, µs | 4.74, 4.06, 4.08 | 4.08, 4.14, 4.45 |
| `import --dry-run`, s | 0.89, 0.85, 0.76 | 0.65, 0.71, 0.68 |
| `import` through the log, s | 8.4, 9.1, 8.1 | 6.9, 7.7, 7.8 |
| `import` as a bulk load, s | | 6.0, 6.5, 7.2 |
| `backup`, s | 1.8, 1.9, 1.8 | 1.7, 1.7, 1.7 |
| `restore`, s | 9.1, 9.6, 9.2 | 6.1, 6.1, 6.0 |

Every import and restore gave 9,540,000 payments. Each version mapped its own examples, and `authorizations` has grown, so its 23% may not be the code's.

### Suppression

Both servers had the new driver. The last column follows one `delete_node` with `suppress_for`, after which every request counts its suppressed upserts.
No query failed; answers were not checked.

| | 0.2.1 | `f3405b87` | After a suppression |
| --- | --- | --- | --- |
| Peak rates for 8 s: acknowledgement p50, ms | 19.5, 19.5, 19.7 | 32.8, 22.8, 21.8 | 23.3, 25.6, 23.6 |
| Acknowledgement p99, ms | 36, 40, 51 | 77, 47, 43 | 40, 58, 58 |
| Query p99, ms | 4.4, 3.4, 4.2 | 14.3, 5.4, 5.1 | 6.0, 6.2, 5.4 |
| Server cores | 15.1, 14.8, 16.0 | 14.4, 14.5, 14.0 | 14.4, 15.2, 14.6 |
| Stolen cores | 0.73, 0.02, 0.43 | 3.37, 0.01, 0 | 0.04, 0.14, 0.01 |
| 1.5 million events/s alone for 5 s: acknowledged, million/s | 1.33, 1.50, 1.49 | 1.39, 1.50, 1.50 | 1.50, 1.50, 1.50 |
| Acknowledgement p99, ms | 1,262, 516, 315 | 1,212, 483, 504 | 352, 582, 360 |
| Server cores | 22.8, 22.0, 23.0 | 20.2, 20.8, 19.6 | 20.3, 21.8, 20.8 |
| Stolen cores | 1.43, 0.02, 0.76 | 1.71, 0.13, 0.01 | 0.01, 0.13, 0.01 |

In the two quiet rounds, counting costs 2 to 3 ms at the median, 11 to 15 ms at p99, and 0.7 cores. Without it, the new version uses 5% less CPU than 0.2.1,
but its query p99 is 1 to 2 ms higher, and its median acknowledgement 2 to 3 ms. That was not investigated.

### Kafka

`scripts/bench --kafka --seconds 20`, each version with its own driver. The workloads differ: 0.2.1 reads events, and `f3405b87` maps business messages.

| | 0.2.1 | `f3405b87` |
| --- | --- | --- |
| Events/s | 246,527, 248,228, 247,905 | 248,710, 250,000, 250,000 |
| Query p99, ms | 9.7, 7.8, 8.2 | 11.0, 6.5, 6.5 |
| Staleness p99, ms | 721, 877, 1,245 | 1,081, 1,147, 1,147 |
| The same in the worst of the first 16 seconds | 115, 116, 118 | 93, 90, 110 |
| Server cores | 15.7, 15.7, 15.8 | 15.8, 15.3, 15.9 |
| Stolen cores | 1.18, 0.62, 0.08 | 1.35, 0.01, 0.02 |
| Failed `min_positions` probes; no other query failed | 289, 261, 278 | 297, 235, 265 |
| Checked answers, none wrong | 16,060, 16,028, 16,064 | 16,033, 16,043, 16,023 |

In all six runs, ingestion stalled for 0.9 to 1.3 s in the 17th second. The first guess was the brokers' serial garbage collector, but its longest pause
was 83 ms, at start-up.

The brokers' first log segment reaches 1 GiB at offset 6.23 million, which is in that second. Three more runs of `f3405b87`, on another machine and not
alternated, had `log.dirs` of `tests/peers/kafka/brokers.py` in `/dev/shm`, and no such stall. So the likely cause is that three brokers flush 1 GiB each to the
disk that the cluster syncs to. The script still puts them on that disk.

| With the brokers' logs in memory | Measured |
| --- | --- |
| Events/s | 249,807, 249,874, 249,997 |
| Query p99, ms | 7.2, 6.9, 7.2 |
| Staleness p99; in the 17th second, ms | 152, 70, 76; 80, 85, 83 |
| Server cores | 17.5, 16.9, 17.4 |
| Stolen cores; vCPU wait, s | 0.52, 0.25, 0.83; 13, 6, 18 |
| Failed `min_positions` probes; no other query failed | 5, 0, 0 |
| Checked answers, none wrong | 16,088, 16,092, 16,035 |

## `25a88fa` and `02896641` on the production profile, alternately

`scripts/bench --profile production --scale 0.25 --seconds 15`, both with five sequencers. No checked answer was wrong.

| | `25a88fa` | `02896641` | Ratio of the medians |
| --- | --- | --- | --- |
| Query p99, ms | 46.6, 63.5, 80.9 | 87.0, 15.6, 121.9 | 1.37 |
| Server cores | 17.4, 17.2, 16.9 | 18.8, 20.6, 17.3 | 1.09 |
| vCPU wait, s | 265, 110, 104 | 157, 28, 248 | |

The last run of `02896641` reached only 207,000 events/s. The target for both ratios is 1.25: the cores meet it, and p99 misses it.
The p99 of `02896641` rises with the vCPU wait, so these runs neither show nor exclude a regression.

A second comparison, with `8ea2ec6e` and its six sequencers, gave no runs, because that commit's release build failed.

### The same comparison on a quiet host

Three alternating runs. The hypervisor withheld 0.5 to 4.6 CPU seconds per run, and no answer was wrong.

| | `25a88fa`, five sequencers | `0738669`, six sequencers | Ratio of the medians; at most 1.25 |
| --- | --- | --- | --- |
| Query p99, ms | 14.1, 16.6, 15.1 | 15.9, 14.3, 15.5 | 1.03 |
| Server cores | 16.4, 17.5, 16.8 | 22.7, 22.5, 22.7 | **1.35, missed** |
| Staleness p99, ms | 46, 70, 47 | 75, 68, 103 | |

The six cores were not profiled. The candidates are the [fixes of 0.2.1](cost-of-the-fixes.md), which cost 2.8 cores in the standard profile; the sixth sequencer, since the
one nearly quiet run with five took 20.6; and the workers that the higher load activates.

## With partial aggregates

`ab00724f`, on an otherwise idle 32-core machine. No checked answer was wrong. The first two rows are alternating runs of 15 s at scale 0.25.

| Profile | Query p99, ms | Server cores | Staleness p99, ms | Compared with |
| --- | --- | --- | --- | --- |
| Standard | 5.2, 4.7, 4.8 | 13.9, 13.5, 13.9 | 39, 38, 37 | `e4ed0b8`: 6.5, 5.6, 5.8 ms on 15.2, 14.9, 15.3 cores |
| Production; the second run was disturbed, and the third did not finish | 10.4, 23.6 | 21.8, 21.3 | 64, 541 | `25a88fa`: 16.1, 14.3, 15.6 ms on 16.5, 16.6, 17.0 cores |

The checkout profile at scale 1, in three runs of 25 s that did not alternate with another commit:

| Offered checkouts/s | p99, ms | Late | CPU per checkout, ms | Events/s |
| --- | --- | --- | --- | --- |
| 200 | 201, 81, 67 | 11, 2.3, 1.7% | 14.5, 13.7, 11.4 | 250,000 |
| 3,000 | 201, 166, 178 | 22, 13, 19% | 3.8, 3.5, 4.0 | 221,000, 250,000, 225,000 |
| 8,000, once; 3,167 were answered | 233 | 99% | 4.5 | 199,000 |

## With the apply pipeline, close records and column batches

`e5662879` against `4859af20`, in three alternating runs of 15 s at scale 0.25 on an otherwise idle 32-core machine. No query failed, and no checked answer was wrong.
The changes were not timed one by one on that machine; their own entries have single runs and counts.

| | Standard, before | After | Production, before | After |
| --- | --- | --- | --- | --- |
| Query p99, ms | 5.2, 5.4, 5.2 | 2.7, 2.6, 2.8 | 17.9, 14.3, 20.0 | 6.1, 5.4, 6.6 |
| Staleness p99, ms | 39, 39, 40 | 30, 34, 29 | 82, 209, 90 | 38, 33, 39 |
| Server cores | 14.2, 14.0, 14.0 | 13.3, 13.1, 13.4 | 21.3, 21.7, 20.9 | 19.7, 19.7, 19.7 |
| Bytes per edge at peak | 56.5 | 58.0 | 140 | 138 |
| `send` calls; witness requests per query | | 2.9; 0.86 | | 2.6 to 2.7; 0.70 to 0.75 |
| Latch sleeps per second | | Below 1 | | 28 to 33 |

The tails halved, but the cores fell by only 5 to 8%, although apply became a third cheaper. Restoring the scrub rates of 0.2.1 cost about 0.3 cores, and [a second worker](apply-pipeline.md) costs 2.8.

On the checkout profile at scale 0.5 and 3,000/s, one run of `e5662879` had a p99 of 201 ms, with 16% late and 4.0 ms of CPU each. [Performance](figures-up-to-0.3.0.md#whole-checkouts) has the two runs after it.
The first attempt gave no figures: `libprotoc-dev` was installed on the developer's machine, but missing from the list of packages.

## CPU time of a mapping

Up to four threads map a source's messages. This is the CPU time of the mapping alone for the first message of each example,
in three runs of `f3405b87` on an idle 32-core AMD EPYC virtual machine:

| Example | Bytes | Events | µs per message | Events/s of one thread |
| --- | --- | --- | --- | --- |
| `authorizations` | 489 | 3 | 7.9-8.1 | 370,000-380,000 |
| `debezium` | 197 | 2 | 4.1-4.5 | 450,000-490,000 |

`build/release/kafka_test --gtest_also_run_disabled_tests --gtest_filter='*CpuTime'` measures it.
