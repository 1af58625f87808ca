# 400 million nodes and 12 billion edges

The figures are of code that led to [commit 25a88fa](unreleased-work.md). [A later run](cluster-runs-0.3.0.md) had one replica.

Until this run, every figure for scale 100 was a projection, and a load through the log would have taken four to six hours.

## Set-up

Commit `5ab731b`, one run, standard profile, the defaults of `config generate`, TLS, 60 partitions × 3 replicas. Each of 180 virtual
machines (4 cores, 16 GiB) ran one server with the gateway and storage roles and one replica. Five more ran the sequencers. An idle
round trip had a p50 of 3.1 ms and a p99 of 7.8 ms.

One `epochgraph-bench run` sent 250,000 events/s and 1,000 queries/s, and 20 `follow` drivers 1,950 queries/s each, with `--connections 2`.
The run lasted 600 s. One server was restarted at 60 s. One machine was destroyed at 100 s, and started empty at 220 s.

## By size

| Scale | Storage machines; layout | Load | Rows/s | Query p50; p99 of the median driver; of the worst | Staleness p99 |
| --- | --- | --- | --- | --- | --- |
| 1 | 180; 60 × 3 | 11 s | 11 million | 11; 38; 64 ms (30 s) | 381 ms |
| 10 | 18; 18 × 3 | 216 s | 5.7 million | Not run | |
| 100 | 180; 60 × 3 | 308 s, of which 167 s sending by 181 processes | 40 million | 10; 34; 41 ms | 340 ms |

Latency does not depend on the graph's size: p99 was 0.9 times that of scale 1, and a query had 5.6 sub-requests at both sizes.

At scale 10, a backup by 18 processes took 127 s and wrote 26.3 GiB. Its restore by 18 processes took 252 s: 4.9 million rows/s, or
0.86 of the load's rate. Its row count was checked, but no answers. A rehearsal at `50562df`, with scale 10 on 6 × 3 and a tenth of the rates, had a p99 of 17 ms,
7.8 GB per replica and a restart of 10.8 s.

## The ten minutes

| Figure | Measured |
| --- | --- |
| Seconds in which the median driver's p99 exceeded 50 ms | 6, five of them while the machine was being replaced; the worst had 81 ms |
| p99 during the rebuild | Median 30 ms, worst 41 ms |
| Failed queries | 1,225 of 24 million: 774 deadlines, 272 unavailable, 150 lost connections, 29 throttled |
| Checked answers; wrong | 481,230; 0 |
| Gateways that briefly failed `/readyz`, because their link queued 4 ms or more | 3 of 180, four times |
| Rounds per query | 2.3 |
| Server cores | 84 |
| Resident memory | 8.3 to 9.1 GB per server; 43.8 bytes per edge and replica |
| Disk | A checkpoint of 7.1 GB; 9.1 GB of runs during the load |
| Restart of a replica | 12.0 s |
| Rebuild | 7.0 GB were copied in 53 s; the replica was serving when checked at 103 s |

## Missed or not run

- The restart and the rebuild miss their targets of 5 and 45 s.
- Payment to score reached the timeout of 200 ms. With 180 gateways, the leader's machine is near its packet limit.
- The production profile was not run at this size. By extrapolation, a replica needs 18 GB of memory, and 28 GB of disk during the load.
