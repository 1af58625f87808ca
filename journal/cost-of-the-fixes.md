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

The fixes were not timed one by one. The round trip of [WRONG-2](WRONG-2-frozen-gateway.md) is the likely cause of the queries' share. On a real network it also sets a floor under the latency of a
query that reads only its own server; that was not measured.
