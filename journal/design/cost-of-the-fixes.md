# What the fixes of 0.2.1 cost

`scripts/bench --seconds 20` ran alternately on 93a4d2e (0.2.0) and 0cebd61, three times each, on an otherwise idle 32-core AMD EPYC. That is scale 0.1, with 40,000 queries/s beside
250,000 events/s. No checked answer was wrong.

| Figure of each run | 0.2.0 | 0cebd61 |
| --- | --- | --- |
| Query p50, ms | 0.75, 0.72, 0.76 | 0.82, 0.83, 0.86 |
| Query p99, ms | 3.42, 3.39, 3.55 | 3.55, 3.65, 3.65 |
| Acknowledgement p99, ms | 24.6, 24.6, 25.1 | 25.1, 25.1, 25.1 |
| Staleness p99, ms | 20.2, 20.2, 21.0 | 21.0, 21.0, 21.2 |
| Servers' cores | 13.3, 13.6, 13.5 | 14.6, 14.4, 14.8 |
| CPU per query, µs | 189, 212, 206 | 225, 229, 228 |
| CPU per event, µs | 23.0, 20.7, 21.1 | 22.5, 21.0, 22.7 |

The fixes were not timed one by one. The round trip of [WRONG-2](../bugs/WRONG-2-frozen-gateway.md) is the likely cause of the queries' share. On a real network it also sets a floor under the latency of a
query that reads only its own server; that was not measured.

## After the second pass

The same method, on e54777b. No checked answer was wrong.

| Figure of each run | 0.2.0 | e54777b |
| --- | --- | --- |
| Query p50, ms | 0.70, 0.77, 0.73 | 0.92, 0.98, 0.88 |
| Query p99, ms | 3.26, 3.62, 3.33 | 4.06, 4.16, 3.68 |
| Acknowledgement p99, ms | 24.3, 24.6, 24.3 | 85.0, 50.7, 38.9 |
| Staleness p50, ms | 13.7, 14.2, 14.0 | 20.5, 20.5, 19.7 |
| Staleness p99, ms | 19.7, 20.5, 20.0 | 85.0, 51.2, 39.4 |
| Servers' cores | 13.0, 13.6, 13.2 | 15.8, 16.0, 15.3 |
| CPU per query, µs | 196, 207, 193 | 254, 252, 248 |
| CPU per event, µs | 20.5, 21.5, 21.8 | 22.8, 23.7, 21.6 |

An epoch is now readable one commit later (WRONG-11), which fits the median staleness, and each age needs a second witness (WRONG-2).

Two more comparisons by the same method narrowed the acknowledgements' longer tail. Their p99 was 24.3, 24.1 and 24.3 ms on fc106c3, which verifies indexes, and 65.5, 45.6 and 48.6 ms on 673dab8, which
precedes the earlier checkpoints (CRASH-32). The first commit between them rereads the WAL from the disk (LOSS-29). That is the likely cause, but it was not timed alone.

## After the last pass

The same method, on 0f1abba. No checked answer was wrong. The host took 4.3 cores from the third run of 0f1abba, and at most 0.8 from the others.

| Figure of each run | 0.2.0 | 0f1abba |
| --- | --- | --- |
| Query p50, ms | 0.74, 0.67, 0.82 | 1.04, 1.04, 2.53 |
| Query p99, ms | 3.36, 3.07, 4.16 | 5.57, 5.50, 10.5 |
| Acknowledgement p99, ms | 24.6, 24.3, 31.2 | 120, 49.7, 52.2 |
| Staleness p50, ms | 14.1, 13.6, 14.7 | 21.0, 20.5, 29.4 |
| Staleness p99, ms | 20.5, 19.5, 23.6 | 120, 51.2, 53.2 |
| Servers' cores | 13.2, 12.6, 13.4 | 16.1, 15.8, 15.3 |
| CPU per query, µs | 206, 193, 202 | 268, 254, 238 |
| CPU per event, µs | 20.1, 19.6, 21.0 | 21.4, 22.4, 22.9 |

Since e54777b, queries also verify the checksums of edges (LOSS-27), and the WAL carries stream positions (LOSS-29). Neither was timed alone.

## With the disk charge of replicated indexes

The same method, on 7081974. No checked answer was wrong, and the host took under 0.1 cores from each run.

| Figure of each run | 0.2.0 | 7081974 |
| --- | --- | --- |
| Query p50, ms | 0.71, 0.72, 0.67 | 0.94, 0.91, 0.88 |
| Query p99, ms | 3.20, 3.33, 3.07 | 4.48, 4.03, 3.84 |
| Acknowledgement p99, ms | 24.3, 24.3, 24.1 | 84.0, 37.9, 35.8 |
| Staleness p99, ms | 19.7, 20.0, 19.5 | 85.0, 38.4, 36.4 |
| Servers' cores | 13.2, 13.2, 12.7 | 16.3, 16.0, 15.7 |

## The first fixes after 0.3.0

`scripts/bench --scale 0.25 --seconds 30` ran alternately on 5464eea8 (0.3.0) and 625fee8b, three times each, on an otherwise idle 32-core machine. No checked answer was wrong.
In one run of each, the hypervisor withheld 3 to 4 cores. The p99 of the whole run was not captured.

| Figure of each run | 0.3.0 | 625fee8b |
| --- | --- | --- |
| Worst second's query p99, ms | 3.04, 3.04, 13.3 | 3.33, 13.6, 3.68 |
| Payment to score p99, ms | 26.9, 27.1, 43.5 | 27.9, 44.0, 29.2 |
| Servers' cores | 12.9, 13.1, 12.8 | 13.1, 12.9, 13.1 |
| Load, s | 12.7, 13.1, 16.6 | 13.6, 13.5, 16.1 |

The CPU time is unchanged. The two quiet runs of each suggest latencies that are 4 to 20% higher. The fixes were not timed one by one.
