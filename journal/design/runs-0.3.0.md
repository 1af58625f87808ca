# Benchmark runs of version 0.3.0

All runs used otherwise idle 32-core AMD EPYC virtual machines, shared with the driver. *Withheld* is `stolen_cpu_cores`; times are in milliseconds.
[Other runs](cluster-runs-0.3.0.md) used separate machines.

## Production profile: `25a88fa` and `c94d669c`, alternately

`--profile production --scale 0.25 --seconds 15`, with up to 1.6 cores withheld. In a first attempt, five of six runs had 3 to 10 withheld.

| | `25a88fa` | `c94d669c` |
| --- | --- | --- |
| Server cores | 16.8, 16.5, 18.4 | 19.3, 18.5, 19.9 |
| Query p99 | 15.7, 14.5, 23.3 | 11.6, 10.5, 8.8 |
| Query p99 in the first attempt | 68, 14, 152 | 81, 154, 77 |

## PostgreSQL 18.6 at `c94d669c`

Single runs, with nothing withheld. Cells are queries/s, p99 and queries in flight. A timeout of 740 s ended `scripts/bench-peers --peers postgresql`
before epochgraph's last three templates and the check of its answers, and the figures with 16 in flight were lost. Both sides ingested 31,000 events/s.

| | PostgreSQL | epochgraph | Ratio |
| --- | --- | --- | --- |
| Mix, 16 connections | 28,952; 9.7; 32 | 108,661; 8.3; 256 | |
| Mix, 64 connections | 27,937; 5.2; 19 | 115,224; 9.5; 512 | 4.0, of each side's best |
| `shared_flagged_device` | 59,046; 7.7; 91 | 220,504; 6.7; 724 | 3.7 |
| `device_velocity` | 59,242; 8.3; 108 | 223,826; 8.7; 861 | 3.8 |
| `owner_outflow` | 132,702; 7.4; 215 | 305,716; 6.3; 861 | 2.3 |
| `merchant_card_testing` | 139,495; 9.5; 256 | 197,892; 6.9; 724 | 1.4 |
| `linked_accounts` | 28,694; 8.4; 45 | | |
| `mule_chain` | 41,522; 9.2; 76 | | |
| `ring_merchants` | 6,008; 70; 64 | | |

The next two comparisons ran at once, on separate halves of the machine. `--profile production --template merchant_velocity` had 16,000 events/s;
none of 13,976 and 69,429 checked answers was wrong. PostgreSQL never met the limit of 10 ms, so it counts with its highest throughput.

| | PostgreSQL | epochgraph | Ratio |
| --- | --- | --- | --- |
| Mix | 10,676; 22.5; 16 | 147,544; 10.0; 724 | 13.8 |
| Mix, 16 in flight | 6,653; 43.5; 16 | 34,399; 1.0; 16 | 5.2 |
| `merchant_velocity` | 636; 215; 16 | 129,416; 7.2; 512 | 203 |

`--breadth 200000` compared 10,162 answers, and none differed. The geometric mean of the 37 ratios is 2.70, and their median 1.99. Five are below 1:
`hub_latest_transfers` 0.31, `customers_by_country` 0.62, `top_counterparties` 0.78, `round_trips` 0.94 and `account_summary` 0.99.
Three queries on hubs, at 73, 130 and 419, raise the mean; the next best is 8.4.

## Faults at peak load

Single runs at `--scale 0.25`, with at most 0.06 withheld. Each fault lasts 10 s. None of 224,658 checked answers was wrong, and no event was lost or repeated.
Each storage server is also a gateway. The first six rows are `--seconds 30` at `c94d669c`, and the others `--seconds 20 --fault-at 3` at `b7bd062e`.

| `--fault` | Query p99 | Worst second's p99 | Worst second's staleness p99 | Failed queries | All serving after the fault, s |
| --- | --- | --- | --- | --- | --- |
| `kill-storage` | 3.7 | 10.4 | 307 | 31 lost connections | 3.1 |
| `pause-storage` | 5.4 | 14.5 | 234 | 46 lost connections | 0.1 |
| `cut-off-storage` | 4.9 | 22.5 | 1,146 | 493 `STALE_SNAPSHOT`, 1,006 `UNAVAILABLE` | 0.9 |
| `slow-disk-storage` | 3.5 | 5.8 | 38 | 0 | At once |
| `kill-gateway` | 6.8 | 22.8 | 664 | 30 lost connections | 8.1 |
| `pause-gateway` | 3.6 | 7.3 | 152 | 30 lost connections | 0.3 |
| `kill-leader` | 3.1 | 3.6 | 124 | 0 | 0.8 |
| `pause-leader` | 3.0 | 3.9 | 401 | 0 | 0.3 |
| `cut-off-leader` | 3.2 | 4.5 | 406 | 0 | 0.8 |
| `slow-disk-leader` | 3.0 | 3.6 | 53 | 0 | At once |
| `pause-partition` | 201 | 487; 172 of the answered | 2,129 | 387,949 `UNAVAILABLE`, 1,578 lost connections, 90 `DEADLINE_EXCEEDED` | 0.1 |

After kills and pauses of a server, the worst second comes when it returns; while it is away, p99 stays within 6 ms. The cut-off server's gateway stays reachable for the
driver, whose report does not attribute errors to gateways. `pause-partition` pauses three of the six servers; p99 was 7 ms in the third second after they resumed.

## Runs on a starved host at `b7bd062e`

These single runs at `--scale 0.25` say nothing about speed. None of their checked answers was wrong.

| Options | Withheld | Queries/s | Query p99 | Server cores | Failed queries | Checked |
| --- | --- | --- | --- | --- | --- | --- |
| `--seconds 15` | 17.3 | 36,479 | 319 | 10.8 | 52,604 | 12,035 |
| With `--protocol bolt` | 9.1 | 40,025 | 188 | 12.7 | 0 | 12,048 |
| With `--kafka` | 7.5 | 39,996 | 18 | 12.7 | 0 | 12,041 |
| The baseline `3145407`, with `--development-cluster --gateways 6`; it acknowledged 173,000 events/s | 9.1 | 37,553 | 201 | 7.6 | 35,629 | 11,986 |
| `--profile checkout --seconds 8 --query-rate 3000,6000,10000 --driver-args=--carry-payments` | 8.2, 8.4, 8.8 | 1,906, 1,125, 678 | 207, 219, 229 | 15.5, 15.4, 15.8 | 8,717, 39,282, 74,775 | 19,994; 12,319 uncertain |

`--seconds 4 --capacity queries`, with 5.0 to 13.8 withheld, sustained only 35,600 queries/s; p99 was 11 to 13 from 37,500 to 53,300/s, and 51 at 80,000/s.
Timeouts ended `--capacity events` and a checkout run with `kill-storage` before their reports.

## 0.2.1 and `013b2f1f`, alternately

Both servers had the driver of `013b2f1f`. The host withheld CPU in most runs, and more in those of 0.2.1, so **the latencies do not compare the versions.**
Cores and memory depend less on it. No checked answer was wrong, and no event was lost or repeated.

| `--scale 1 --seconds 180` | 0.2.1, `b3ca8cd` | `013b2f1f` |
| --- | --- | --- |
| Withheld | 5.5, 4.2, 2.5 | 1.1, 2.3, 0.03 |
| Query p50 | 5.4, 3.7, 2.6 | 1.2, 1.6, 0.87 |
| Query p99 | 64, 15.6, 12.2 | 5.8, 8.1, 3.0 |
| Query p99.9 | 102, 27, 19 | 10.8, 14.6, 7.4 |
| Worst second's p99 | 133, 46, 25 | 11.8, 22.3, 5.9 |
| Staleness p99 | 487, 74, 59 | 45, 44, 29 |
| Payment to score, p99 | 205, 76, 61 | 44, 44, 29 |
| Acknowledgement p99 | 467, 71, 57 | 44, 43, 29 |
| Server cores | 16.4, 17.3, 17.9 | 14.6, 14.6, 14.2 |
| µs per query; per event | 246, 255, 272; 26, 28, 28 | 232, 212, 228; 21, 25, 20 |
| Bytes per edge after the load; at peak | 43.5, 43.6, 43.4; 52.3, 51.9, 51.9 | 41.8, 41.8, 41.9; 50.6, 50.6, 50.5 |
| Load, s | 134, 150, 136 | 62, 76, 69 |
| Failed queries | 34, 0, 0 | 0, 0, 0 |
| Checked answers | 433,083 | 433,033 |

In the last run, the templates' p99 were 2.6 to 2.9, except for `merchant_card_testing` at 4.2 and `ring_merchants` at 7.1.
The production profile got three of six planned runs, and they were shorter than three times `retention_ms`.

| `--profile production --scale 0.25 --seconds 20` | 0.2.1, first and third run | `013b2f1f`, second run |
| --- | --- | --- |
| Withheld | 5.1, 0.04 | 3.3 |
| Events/s | 186,861, 248,550 | 250,000 |
| Query p50; p99 | 45, 9.2; 154, 35 | 3.7; 25 |
| Staleness p99 | 6,029, 197 | 459 |
| Payment to score, p99 | 3,604, 201 | 246 |
| Server cores | 18.7, 20.7 | 17.6 |
| µs per query; per event | 190, 181; 60, 54 | 212; 36 |
| Bytes per edge at peak | 162, 162 | 142 |
| Failed queries | 1,980, 0 | 0 |
| Checked answers | 32,087 | 16,045 |

## Checkouts at `013b2f1f`

Single runs of `--profile checkout --scale 0.25`: 10 s each, and 8 s with `--driver-args=--carry-payments`. None of 29,964 and 15,573 checked answers was wrong;
2,182 answers about carried payments were uncertain.

| Offered | Withheld | Checkouts/s | Events/s | p50 | p99 | `late_ratio` | Failed | CPU per checkout | Server cores | Largest merchant's p99 ratio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000 | 4.6 | 3,016 | 237,056 | 17 | 89 | 0.085 | 41 | 2.6 | 17.3 | 2.25 |
| 6,000 | 4.8 | 5,611 | 179,345 | 36 | 201 | 0.35 | 3,679 | 2.1 | 18.9 | 1.0 |
| 9,000 | 3.6 | 6,268 | 166,511 | 93 | 201 | 0.73 | 27,897 | 2.4 | 21.4 | 1.0 |
| 1,000, carried | 2.3 | 1,021 | 250,000 | 31 | 60 | 0.035 | 0 | 3.5 | 13.4 | 1.33 |
| 3,000, carried | 4.5 | 2,202 | 249,017 | 150 | 207 | 0.99 | 6,230 | 3.6 | 17.8 | 1.01 |

With the same CPU withheld, 3,000 checkouts/s had a p50 of 17 without their payments, and overloaded the cluster with them, as at `b7bd062e`. So the host
alone probably does not explain that; the cause was not examined. On a quiet host, `e7eae769` had a p99 of 18 at 3,000/s; whether the host explains the whole difference is unknown.

## Interfaces, capacity and peers at `b49d1c7b`

`--scale 0.25`, in turn: HTTP and Bolt for 15 s, and `--kafka` for 12 s. None of 101,234 checked answers was wrong, and no query failed.
This driver pipelined up to eight Bolt transactions on a connection, which the official drivers do not.

| | HTTP | Bolt | Kafka, JSON |
| --- | --- | --- | --- |
| Withheld | 1.1, 0.2, 0.0 | 0.9, 1.1, 0.2 | 0.4, 2.7, 0.0 |
| Query p50 | 0.82, 0.86, 0.82 | 6.5, 6.0, 4.7 | 0.92, 1.5, 0.80 |
| Query p99 | 18.4, 3.2, 2.8 | 28.7, 26.4, 20.0 | 4.3, 11.1, 2.8 |
| Staleness p99 | 77, 29, 30 | 29, 30, 28 | 65, 86, 55 |
| Server cores | 12.7, 13.4, 13.0 | 17.7, 18.1, 18.5 | 14.4, 14.0, 13.9 |
| µs per query; per event | 209, 213, 205; 18, 19, 19 | 322, 327, 349; 19, 20, 18 | 204, 201, 212; 25, 24, 22 |

One search each with `--seconds 4 --capacity`. None of 79,096 checked answers was wrong.

| Queries/s | Events/s | Withheld | Query p99 | Staleness p99 | Server cores |
| --- | --- | --- | --- | --- | --- |
| 80,000 | 250,000 | 0.0 | 3.3 | 33 | 17.7 |
| **120,000** | 250,000 | 1.1 | 7.7 | 35 | 21.6 |
| 126,000; 132,000; 147,000; 169,000 | 250,000 | 2.2 to 3.8 | 27; 52; 48; 201 | 58 to 120 | 21 |
| 40,000 | **599,000** | 0.0 | 4.2 | 44 | 18.0 |
| 40,000 | 631,000; 664,000; 735,000; 855,000 | 0.1 to 0.6 | 14; 16; 24; 13 | 61; 80; 242; 260 | 21 |

Single runs of `scripts/bench-peers --template ...`, for PostgreSQL and FalkorDB at once on separate halves of the machine, with nothing withheld. Cells are queries/s and p99.
None of 352,010 checked answers was wrong. The three templates that were left out had ratios of 2.3 to 3.8 at `c94d669c`.

| | PostgreSQL 18.6, 36,000 events/s | epochgraph | Ratio | FalkorDB 4.16.3, 4,000 events/s | epochgraph | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Mix | 24,373; 5.1 | 151,988; 8.7 | 6.2 | 992; 45 | 195,516; 9.0 | 197 |
| Mix, 16 in flight | 24,070; 5.1 | 73,626; 0.59 | 3.1 | 978; 197 | 75,938; 0.52 | 78 |
| `merchant_card_testing` | 75,424; 0.85 | 250,944; 6.5 | 3.3 | 890; 8.6 | 281,431; 7.8 | 316 |
| `linked_accounts` | 22,744; 4.5 | 187,732; 5.6 | 8.3 | | | |
| `mule_chain` | 29,428; 2.1 | 168,996; 9.7 | 5.7 | | | |
| `ring_merchants` | 5,162; 34 | 33,692; 4.0 | 6.5 | | | |

PostgreSQL's `merchant_card_testing` had reached 139,000/s in the earlier run, against which the ratio would be 1.8. Neo4j loaded 30,000 edges/s, and a timeout of 440 s ended its run before the first query.

## The final source, `c44e3742`

All servers had the driver of `c44e3742`. The hypervisor withheld cores during half of the runs. No checked answer was wrong, and no event was lost or repeated.

| `--scale 1 --seconds 180`, alternately | 0.2.1, `b3ca8cd` | `c44e3742` |
| --- | --- | --- |
| Withheld | 0.2, 6.6, 0.1 | 0.0, 2.0, 6.3 |
| Query p50 | 1.1, 9.0, 0.97 | 0.79, 1.1, 3.9 |
| Query p99 | 5.8, 195, 5.2 | 2.7, 11.3, 75 |
| Query p99.9 | 9.9, 244, 10.6 | 6.5, 20, 145 |
| Worst second's p99, of the answered | 12.5, 315, 20.7 | 4.7, 28, 176 |
| Staleness p99 | 39, 1,180, 44 | 27, 53, 252 |
| Payment to score, p99 | 39, 332, 45 | 26, 53, 201 |
| Server cores | 17.3, 15.4, 17.6 | 13.6, 14.0, 13.7 |
| µs per query; per event | 240, 183, 253; 31, 33, 30 | 212, 208, 204; 21, 23, 22 |
| Bytes per edge after the load; at peak | 43.6, 43.5, 43.6; 51.3, 53.0, 51.1 | 41.9, 41.9, 42.0; 50.6, 50.8, 51.8 |
| Load, s | 170, 151, 125 | 68, 77, 68 |
| Failed queries | 0, 50,569, 0 | 0, 2, 2,589 |
| Checked answers | 433,107 | 433,023 |

The baseline `3145407` ran once, with `--scale 0.25 --seconds 15 --development-cluster --gateways 6`, so without TLS. With 5.0 withheld, it had a p50 of 7.9 and a p99 at the timeout, on 9.9 cores.
It acknowledged 232,000 events/s, 11,235 queries failed, and it had 107 bytes per edge at peak. Only its CPU time and memory are informative.

| `--profile checkout --scale 0.25 --seconds 8`: offered | Withheld | Checkouts/s | Events/s | p50 | `late_ratio` | CPU per checkout | Server cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,000 | 9.8 | 2,869 | 250,000 | 44 | 0.44 | 2.8 | 16.8 |
| 6,000 | 9.4 | 4,422 | 222,000 | 99 | 0.78 | 2.6 | 19.1 |
| 9,000 | 7.4 | 4,479 | 250,000 | 201 | 0.93 | 2.7 | 20.7 |
| 12,000 | 2.4 | 7,873 | 250,000 | 125 | 0.89 | 1.9 | 23.7 |

Each p99 was the timeout; 34,165 answers were checked. Overloaded by checkouts, the cluster now kept the event rate in three runs of four, and at `013b2f1f` in none of three.

| `--scale 0.25 --seconds 20 --fault-at 2` | Withheld | Each second's answered p99: before; during; after the fault | Worst second's staleness p99 | Failed queries; at other gateways | All serving after the fault, s |
| --- | --- | --- | --- | --- | --- |
| `kill-storage` | 4.5 | 6 to 14; 6 to 17; 7 to 17 | 68 | 106; 0 | 3.2 |
| `pause-storage` | 2.7 | 7; 5 to 7; 4 to 47 | 172 | 45; 0 | 0.1 |
| `cut-off-storage` | 3.9 | 6 to 7; 5 to 12; 10 to 29 | 154 | 2,525; 0 | 0.9 |
| `pause-partition` | 3.6 | 4 to 7; 52 in the first second, then 3 to 6; 60, 205, 184, then 12 to 29 | 1,802 | 414,115; 401,156 | 0.2 |

These checked 64,223 answers. Timeouts ended the runs with carried payments and with a kill under checkouts during the oracle's check, before their reports. The production profile was not run.
