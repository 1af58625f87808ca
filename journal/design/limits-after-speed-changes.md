# The limits after the speed changes

Two comparisons with 0.3.0 (`5464eea8`) on an otherwise idle virtual machine with 32 cores. Each alternated the two builds three times, with one driver.
No checked answer was wrong. Lists are in the order of the runs, and cores that the hypervisor withheld are in parentheses.

**Checkouts are slower than in 0.3.0 on a quiet host, and these runs did not find [the cause](../bugs/PROMISE-380-polling-under-the-own-load.md).** Hubs, cold aggregates and stalls improved.

## First comparison

`ced2d5f7` had takeovers, polling, machine delays, and the first versions of load shedding, writer turns and scan threads. The scale was 0.25.

| | 0.3.0 | `ced2d5f7` |
| --- | --- | --- |
| Production profile for 20 s: p99, ms | 5.4 (0.02), 3.8 (0.02), 3.5 (0.04) | 23.6 (0.76), 4.3 (0.10), 5.0 (0.08) |
| Server cores | 17.1, 16.9, 17.4 | 17.7, 19.0, 17.8 |
| 6,000 checkouts/s for 12 s: p99, ms | Timeout (3.9), 16.9 (0.10), 16.9 (0.03) | 87 (1.4), 19.2 (0.17), 20.2 (0.03) |
| Failed in the first run | 9.0% | 0.25% |
| CPU per checkout, ms | 1.97, 1.65, 1.68 | 2.10, 2.09, 1.86 |

## Second comparison

The new build was `498e2348`, with [standby checks](loop-takeover.md) every 5 ms on a quiet host, and with throwaway switches.
The first pair met a busy hypervisor. The time limit ended the third new run after the production profile, and left one pair for cold aggregates.

| Workload | Method |
| --- | --- |
| Production, checkouts | Six servers with TLS, 60 partitions × 3 replicas, scale 0.1, 200,000 flagged accounts. 40,000 queries/s or 6,000 checkouts/s beside 250,000 events/s, for 8 s after a warm-up step of 3 s. |
| Stalls | Last on the production cluster: 20,000 queries/s and 40,000 events/s, with a polling driver that repeats no query. 3 s without stalls, then 5 s in which each thread of the six servers is stalled for 10% of the time. |
| Overload | Six servers with one worker each, scale 0.02, 20,000 events/s. The capacity is that of 64 checkouts in flight for 3 s. Then 11,581 checkouts/s for 6 s. |
| Hub | One server with three workers. 60,000 inserts/s on a hub for 6 s, while 12 clients scan 50,000 of its edges. |
| Cold aggregates | One server and a hub of 5 million edges. 500 checkouts/s in the first 3 s after a load, a restart, and two idle retention periods. |

| | 0.3.0 | New |
| --- | --- | --- |
| Production: p99, ms | Timeout (9.24), 5.1 (0.26), 3.2 (0.02) | 15.1 (3.25), 4.5 (0.12), 3.7 (0.02) |
| Server cores | 16.9, 17.0, 16.7 | 19.4, 17.3, 16.9 |
| Checkouts: p99, ms | Timeout (5.11), 16.1 (0.13), 16.0 (0.01) | 20.2 (0.44), 19.7 (0.30) |
| Server cores, ingestion included | 19.7, 17.8, 16.6 | 21.3, 18.8 |
| p99 without stalls, ms | 6.8 (2.81), 2.1 (0.00), 1.6 (0.00) | 3.0 (0.14), 3.1 (0.02), 2.9 (0.01) |
| p99 with stalls, ms | 16.4 (0.85), 13.8 (0.01), 13.1 (0.01) | 6.7 (0.02), 6.5 (0.01), 6.9 (0.01) |
| Overload: capacity, checkouts/s | 5,790 (0.3), 7,145, 8,605 | 7,978, 6,871 |
| Answers within 50 ms, per second | 4,151, 7,584, 7,509 | 8,390, 7,222 |
| p99 of the answered, ms | 87, 71, 76 | 46, 46 |
| Hub: updates/s | No result within 30 s, 13,275, 13,452 | 59,843, 59,947 |
| Staleness p99, ms | 4,691, 4,711 | 30, 29 |
| Scans/s | 24, 25 | 16, 12 |
| Failed cold checkouts of about 1,500: load; restart; idle | 53; 116; 77 | 0; 0; 0 |
| Restart until `/readyz` passes, s | 2.7 | 7.3 |

In each run with a timeout, 1.5% of the requests failed. These limit the comparison:

- The overload was twice the first capacity, which was low. It is only 1.5 and 1.7 times the new build's.
- The new build reached its stall steps after 40 s more of peak ingestion. That may explain its higher p99 without stalls, which also lowers its ratio. Over the quiet p99 of 0.3.0, the ratio would be 3.1 to 4.3.
- The new checkout runs had more withheld cores than the quiet old ones. Their warm-up steps had 13.8 and 14.7 ms, against 15.5 and 13.6.

## Switching each mechanism off

After its 8 s, each new cluster ran five variants for 3 s each, and then the same in reverse order. A semicolon separates clusters.
At most 0.31 cores were withheld in the second and third production cluster, and 0.15 to 2.6 in the first. The checkout clusters had up to 1.1 and 0.12.

| Variant | Production p99, ms | Mean cores, last two clusters | Checkout p99, ms | Mean cores |
| --- | --- | --- | --- | --- |
| All on | 13.2, 6.8; 4.9, 6.1; 4.0, 5.1 | 17.8 | 20, 45; 21, 27 | 21.5 |
| No standbys or polling | 16.6, 5.8; 4.8, 4.7; 3.5, 6.1 | 17.7 | 24, 45; 22, 24 | 20.4 |
| Checks every millisecond | 20.7, 9.7; 4.3, 5.9; 4.2, 6.0 | 18.1 | 29, 158; 34, 28 | 23.8 |
| No writer turns or scan threads | 19.5, 9.2; 4.0, 5.6; 4.4, 4.8 | 17.6 | 26, 77; 22, 49 | 22.6 |
| No delay reports | 18.7, 13.3; 4.5, 5.8; 4.1, 4.3 | 18.0 | Timeout, 77; 23, 42 | 23.3 |

No switch restored the 16 ms of 0.3.0. The p99 rose with a cluster's age by more than the variants differ, and up to 1.3% of the checkouts failed in four of the later steps.
0.3.0 did not run that long, so it is unknown whether it drifts too. Load shedding and the changes to stored aggregates had no switch.

Checks every 5 ms were adopted: they were no worse on the production profile, and better in all four pairs of checkout steps.
