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
| What | The lateness of a timer, plus the round trips to the faster half of the peers, less each one's minimum. Of gateways and storage-only servers, [the group with the lower result](../bugs/PROMISE-421-starved-storage-withdraws-a-gateway.md) counts. | The timer alone misses the network stack, which was a tunnel on the same CPUs. With all peers, one slow server of three makes the others look half as slow. Without the minimum, distance counts. |
| Which statistic | The root mean square of each 0.5 s, averaged over 8 s without the two worst | The mean. Stalls of 5 to 50 ms in a tenth of the time have a mean of 1.7 ms, like a busy loop, but set the p99. |
| How it spreads | In the probes, one peer after another | The readiness announcements do not reach storage-only servers, and give a small cluster too few samples. |
| Herding | The tolerance differs between gateways by up to a factor of 2. A replica counts as no faster than this gateway's reads on it. | |
| Whether the others have room | The withdrawal is tried, and [reverted if it overloads them](../bugs/CRASH-304-withdrawal-overloads-the-others.md) | Predicting it: a gateway does not know its capacity under a CPU quota or on a starved host. |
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
| Both, withdrawing at 1.5 times the median, as in all rows that name no factor | 13; 35; 104 | 0.21% | 29; 242 |
| Both, with the mean | 12; 32; 93 | 0.16% | 32; 203 |
| Both, over 4 s | 13; 35; 97 | 0.14% | 30; 504 |
| Both, over 16 s | 13; 38; 117 | 0.29% | 26; 117 |
| **Both, withdrawing at 1.25 times the median** | 13; 33; 95 | 0.13% | 39; 404 |
| Both, withdrawing at twice the median | 13; 38; 114 | 0.25% | 19; 121 |

The mean was slightly better here, where all machines are slow. It was still rejected, for the reason above; that choice was calculated and not measured.

## The simulated cluster

[This patch](slow-machines.patch) of commit fc7ef645 has the model and its switches. It runs 60 combined servers (20 × 3) in the deterministic simulator, with one-way trips of 0.5 to 1.5 ms, and 4,000 queries/s of one to three hops for 10 s.
Clients choose at random among the gateways that were ready up to 0.5 s ago. Each server stalls for log-normal times with a median of 4 ms. **It has no CPU time,** so an extra message is free.

With the full-size run's shares of lost time, the old code came close to that run: a p50 of 18 ms against 20, a p90 of 59 against 64, and a p99 of 143 against 191.

| Three seeds | p50, ms | p99, ms | Failed |
| --- | --- | --- | --- |
| Before | 18.0, 17.4, 17.8 | 146, 139, 144 | 0.087, 0.068, 0.080% |
| The choice of replicas alone | 13.6, 12.5, 12.6 | 131, 122, 127 | 0.045, 0.033, 0.040% |
| Withdrawal alone | 15.6, 14.4, 15.5 | 128, 117, 126 | 0.060, 0.033, 0.048% |
| The [changes of hedging](hedging.md#deadlines-holds-and-silent-servers) alone | 17.7, 17.1, 17.5 | 139, 132, 138 | 0.060, 0.040, 0.062% |
| Those three | 11.5, 10.5, 11.0 | 104, 99, 113 | 0.025, 0.033, 0.015% |
| **With [forwarding](hop-forwarding.md#when-it-is-used) too** | 11.3, 10.5, 10.9 | 105, 92, 111 | 0.018, 0.013, 0.025% |
| The limit: `RETURN $id` on the same gateways, without witnesses (first seed) | 2.0 | 68 | |

| Other stalls | p99 before, ms | After |
| --- | --- | --- |
| A third of the servers lose 10 to 60% of the time, the others 0.5% | 78, 73, 70 | 18, 14, 14. The first seed had 69 with the choice of replicas alone, 22 with withdrawal alone, and 77 with the hedges alone. |
| All lose 15% | 73 | 72; 3 of 60 gateways were withdrawn at the end |
| One server pauses; its first second, on the other gateways | 9.9 | 9.2 |

### What gained too little

One seed, against a p99 of 112 ms with a withdrawal at 1.5 times the median. A change of the seed moves it by 7 ms.

| Variant | p99, ms | Why it was not kept |
| --- | --- | --- |
| Hedge after at most 20, 10 or 5 ms | 108, 108, 105 | Up to 13% more reads, which made the real run worse. The p90 fell from 39 to 30 ms. |
| Try an avoided replica again after 10 ms instead of 100 | 117 | No gain |
| Never suspend forwarding | 108 | 15% more reads, and the same p99 as with the suspension |
| No witness at all, as a bound for cheaper rounds | 109 | It saves 23% of the messages and 1.5 ms of the p50. Taking the uptime from the replies of a query's own reads could get most of that, but changes the proof of an age; it was not built. |

## Real processes

These are from a shared machine whose other work moved a quiet p99 between 5 and 22 ms, so only large effects show. 24 combined servers (8 × 3) and the driver shared 8 CPUs, at 2,500 to 3,000 queries/s of the standard profile.
A third of the servers were stopped for 10 to 45% of the time, and the others for 1%. No checked answer was wrong.

| | Before | After |
| --- | --- | --- |
| With those stalls: p99, ms | 34, 30, 30, 48 | 22, 17, 19 |
| The same: p99.9, ms | 108, 96, 101, 137 | 38, 42, 32 |
| Without stalls, just before: p99, ms | 16, 5.2, 5.1, 14 | 22, 11, 10 |
| A server pauses; is killed: the worst second's p99, ms | 9.5, 11; 16 | 17; 23, 32 |

In each run eight gateways withdrew, as many as were starved, and they returned after the stalls. The last two rows are mostly worse after the change, but the driver's own delay was also higher in those runs. In the one pair where it was equal, the quiet p99 was 14 ms before and 10 after.
With a switch on one cluster of six, the quiet p99 was 18, 24 and 20 ms without the probes and the new rules, and 14, 26 and 18 with them.
In one more run of the new code the hypervisor withheld up to 8 cores, and the p99 was 217 ms without stalls and 315 with them; a paused server's worst second had 108.

- **Overload withdraws nobody.** Six servers that failed 78% of 120,000 queries/s had delays of 16.4 to 17.9 ms.
- **Idle cost.** Six gateways, six storage servers and three sequencers used 0.21 cores, against 0.17 to 0.18, for the timers.
- **A shorter `min_hedge_delay_ms` was not adopted.** With separate gateways and stalled storage, the checkouts' p99 was 12, 24 and 26 ms at 5 ms, and 14, 21 and 17 at 2 ms, alternating on one cluster. That is within the noise, and combined servers gained nothing. Neither did a check every 0.5 ms.

## When all machines begin to stall

`SinglePauseAndUniformStallsLeaveAllGatewaysReady` failed once other changes had shifted the simulation's random numbers. With 100 different start times, it failed 21 times.
A quiet site is probed rarely, so the first windows with stalls had only one or two round trips, and their error stayed in the average for 8 s.

| Option | Runs of 100 with a needless withdrawal |
| --- | --- |
| Withdraw only after 2 s. The wrong guess was that the peers' reports lag. | 5, and 82 runs of the test with one slow gateway failed |
| **Probe at every tick for 0.5 s after a stall of 5 ms** | 0 |

In the same sweep, before this change, a distant gateway withdrew once in 100 runs, with a delay of 3 to 4 ms. That was not examined.

## What stands in the way

- **The stalls of the gateways that remain.** In the simulation a query without any read has a p99 of 68 ms, against 104. Only a client's repeat on another gateway gets below that.
- A decision lags by some seconds, and a slow period of a few seconds is missed.
- Reads gather on one replica in three, and clients on two thirds of the gateways. The simulation does not show what that costs in CPU time, nor the TLS handshakes of clients that keep asking a withdrawn gateway.
- The main loop does not see a stall of only a worker.
- Each of 180 gateways announces its readiness to all others twice a second, in one burst: 360 of its about 4,000 messages per second. That was not changed.
