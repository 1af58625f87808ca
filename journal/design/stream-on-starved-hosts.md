# The stream on many starved hosts

## Problem

[At full size](time-table-0.3.0.md#where-an-event-waits), staleness p99 was 836 ms against a target of 500, and an acknowledgement took five times its limit. The leader's main loop
ran for 58% of the time and waited for a CPU for 15% more. Each event passes through that loop at least four times: to be sealed, committed, closed, and recorded as closed.

The leader sent 21,300 messages a second and received 15,700. In a simulation of that cluster, three quarters of its messages were probes, their replies and feed updates,
whose number grows with the gateways. About 1% were the batches.

## Two models

- **Simulated.** `StarvedClusterTest.DISABLED_PrintsStaleness` has the run's 186 hosts, their withheld shares as log-normal stalls, links of 250 MB/s and the benchmark's producer. It has no CPU time.
  Its means are 48 to 72 ms held, 17 to commit and 52 to close; the run had 79, 27 and 76. So it shows what waiting costs, but not what messages cost.
- **Real processes.** 180 servers with gateways and six sequencers share 8 CPUs of a busy machine, without TLS or workers, at 50,000 events/s for 12 s. The CPUs are saturated, so every process
  is starved, and this model overstates what messages cost.

## Changes

| Change | Why it is safe |
| --- | --- |
| The probe interval is at least 0.25 ms per gateway, up to 50 ms: 45 ms with 180, and unchanged up to 80. | Any delay only raises `age_ms`. A request that needs a newer probe still sends one at once. |
| A feed update that no query can read yet waits 0.5 ms per gateway, between 20 and 90 ms. | A recorded close, a new catalog and an epoch for which a request waits are still sent at once. |
| The leader writes to followers and storage servers first, and to the gateways last. | Only the order of the system calls in one iteration changes. |
| The backlog of a stall is paced only if it is large for one host. | Pacing protects the cores of a storage host, which here applies a sixtieth of it. |

Staleness p50; p99 in ms with real processes, all runs, in mixed order:

| Variant | Runs |
| --- | --- |
| Before | 487; 1,130 (profiled), 471; 1,376, 479; 1,114, and 950; 1,507 |
| Fewer probes and feed updates | 348; 672, 279; 446, and 352; 639 |
| The order of writing alone | 598; 1,065, and 356; 696. That is within the noise. |
| **Both** | **260; 623, 274; 541, and 156; 332** |
| Both, and reports directly to the leader | 291; 590 |

**That gain did not survive the merge with other changes of the same day, in this model.** The machine was busier by then, and the model collapses once its CPUs are too few.

| Later runs | Staleness p50; p99, ms | Failed queries |
| --- | --- | --- |
| Before | 745; 1,327, and 1,819; 2,884 | 7%, 6% |
| These changes, and the first version of load shedding | 170; 311 | 14% |
| All changes | 5,636; 8,520, 3,801; 8,782, 332; 1,327, and 6,554; 11,141. A fifth run did not finish in 50 s. | 80%, 82%, 32%, 80% |
| All but the [delay probes](slow-machines.md), alternating with the last two of those | 1,458; 2,195, and 958; 2,621 | 32%, 29% |

The delay probes wake each gateway up to 130 times a second, which is more than these changes save. That matters for 23 servers on one CPU. On separate hosts it is 87 of 5,300 packets a second,
and none goes to the leader. Why more queries failed was not traced.

In the simulation, with two seeds of 20 s:

| Variant | Staleness p50 | p90 | p99 | Leader's messages/s |
| --- | --- | --- | --- | --- |
| Before | 152, 130 | 332, 257 | 445, 381 | 34,800 |
| Fewer probes and feed updates | 153, 130 | 334, 256 | 443, 381 | **21,900** |
| No pacing | 146, 129 | 324, 244 | 461, 374 | 34,300 |
| All changes | 142, 132 | 307, 236 | 444, 378 | 21,700 |
| Reports directly to the leader (not kept) | 151, 126 | 349, 234 | 462, 402 | 41,600 |
| Half the epoch interval, six epochs in flight (not kept) | 151, 128 | 348, 258 | 454, 378 | 36,100 |
| No starved sequencer, which bounds the gain of a better choice of feeding members (not built) | 143, 123 | 324, 245 | 425, 375 | 35,400 |
| **The producer** uses one quiet gateway. This is no gain of the server. | 88, 89 | 163, 139 | 460, 202 | 35,800 |

The gain without pacing is small there: 3 to 5 ms less in the hold. The run should gain more, because 8% of its batches were held for over 250 ms.

**Cost.** With over 80 gateways, `age_ms` overestimates by up to 30 ms more, and a gateway notices a silent leader that much later. With over 40, its newest unclosed epoch is up to 70 ms older.

## Wrong guesses

- **That two members delivered slowly.** Their mean delivery times were 91 and 244 ms. But 99% of their deliveries took under 100 ms; most of the rest took over 10 s, and probably went to the two replicas that caught up after the load.
- **That a long round trip exhausts the throttle's window.** At 950,000 events/s the simulation kept its rate, and a window of 800 instead of 500 ms raised the median from 270 to 300 ms.
  Where the run acknowledged 445,000 of 500,000 events/s, the leader held a batch for only 48 ms, less than at peak load, so the throttle was not the main limit there.
- **That the epoch interval matters.** It was 36 ms. An epoch was sealed only every 49 ms because the stream often had no next batch. Half the interval takes 5 ms off the seal, and nothing off the staleness.

## What stands in the way

- **The hold.** A batch waits for all of its predecessors, and one of them is nearly always in a stalled gateway, where no code of the server runs. Only the producer's choice of gateways,
  or a starved gateway's failing `/readyz`, can shorten it.
- **The close** waits for the second replica of the slowest of 60 partitions: 43 ms in the simulation, even with quiet sequencers.
- **The leader's link.** It sends each event five times, and a share of the slices: 61 MB/s at peak load, and 133 MB/s on average in the overload phases, on hosts whose median is 251 MB/s when idle.
  Commits then took 103 to 152 ms. Also, the producer's 128 requests of 5,000 events allow about 800,000 events/s at that latency. Relaying or compressing entries was not tried.
- **Payment to score on one machine** (a p99 of 27 ms, against 16) is unchanged: none of these changes applies to six gateways. Its epoch interval is 9 ms, and [a shorter one raised the p99](epoch-latency.md#rejected).
