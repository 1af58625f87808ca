# Keeping clients and reads off slow machines

## Problem

[At full size](time-table-0.3.0.md), the most starved tenth of 180 gateways gave 8% of the answers and 68% of the failures (CRASH-113), and every round of a query waited for the slowest of its replicas.
Hedges did not help: a starved gateway is late itself, and more reads made all machines slower. `/readyz` failed only when TCP's round trip passed 55 ms, and then for 3 s.

The probes of that run show that slowness is a property of a machine, and lasts. The mean round trip of a machine was 4.7 ms on the best, 7.3 on the median, 14 at the 90th percentile and 37 on the worst. A slow period took 10 to 200 s.

## Design

Each server measures its own delay (`rpc/delay_meter.h`), and the gateways collect the delays of their site (`gateway/status/delay_monitor.h`).

| Question | Choice | Rejected |
| --- | --- | --- |
| Who measures | Each server, about itself: 43 samples a second | Each gateway, from its reads. It has few samples per server and none of the replicas that it does not read, and its own stalls are in all of them. [That failed before](hedging.md). |
| On which loop | The main loop | A worker. A withdrawn gateway's worker is idle, so the delay would follow the decision and flap. |
| What | The lateness of a timer, plus the round trips to the faster half of the peers, less each one's minimum | The timer alone misses the network stack, which was a tunnel on the same CPUs. With all peers, one slow server of three makes the others look half as slow. Without the minimum, distance counts. |
| Which statistic | The root mean square of each 0.5 s, averaged over 8 s without the two worst | The mean. Stalls of 5 to 50 ms in a tenth of the time have a mean of 1.7 ms, like a busy loop, but set the p99. |
| How it spreads | In the probes, one peer after another | The readiness announcements do not reach storage-only servers, and give a small cluster too few samples. |
| Herding | The tolerance differs between gateways by up to a factor of 2. A replica counts as no faster than this gateway's reads on it. | |
| How many withdraw | At most a third of a site, other unready gateways included | A fixed threshold removes all gateways when all are slow. |

While no server's delay exceeds 1 ms, a gateway sends as few as 3 probes a second. At the full rate the probes broke the budget of `EpochCostTest`.

The benchmark's driver does not poll `/readyz`. It asks once on each new connection, so a withdrawing gateway must also end its HTTP connections, with `Connection: close`.

## Replay of the real round trips

A script applied these rules to the probes of the full-size run, with 2 s of lag, and drew queries of 2.3 rounds from the round trips of the following 2 s. It has no hedges, and no effect of the load.

| Variant | p50; p90; p99, ms | Above 200 ms | Withdrawn gateways; withdrawals in 200 s |
| --- | --- | --- | --- |
| Neither | 23; 88; 264 | 1.97% | |
| The choice of replicas alone | 15; 55; 215 | 1.15% | |
| Withdrawal alone | 20; 66; 185 | 0.82% | 29; 242 |
| **Both** | 13; 35; 104 | 0.21% | 29; 242 |
| Both, with the mean | 12; 32; 93 | 0.16% | 32; 203 |
| Both, over 4 s | 13; 35; 97 | 0.14% | 30; 504 |
| Both, over 16 s | 13; 38; 117 | 0.29% | 26; 117 |
| Both, withdrawing at 1.25 times the median | 13; 33; 95 | 0.13% | 39; 404 |
| Both, withdrawing at twice the median | 13; 38; 114 | 0.25% | 19; 121 |
