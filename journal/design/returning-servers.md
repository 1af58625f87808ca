# Servers that are cut off or return

## Problem

[At peak load](runs-0.3.0.md#faults-at-peak-load), the worst second after a kill or a pause came when the server returned: p99 10 to 23 ms and staleness up to 664 ms, against targets of 10 and 200.
A cut-off server gave a staleness of 1,146 ms and 1,499 failed queries, and a paused partition 2,129 ms against 2,000.

The driver now reports errors by gateway, and the longest time for which each gateway had the oldest unconfirmed batch. The stream is ordered, so that time adds to everyone's staleness.

## Causes and changes

| Cause | Whose | Change |
| --- | --- | --- |
| A returning server passed `/readyz` as soon as its gateway followed the log, while its replicas used its CPUs to catch up. | Product | It fails `/readyz` until they have caught up. |
| A cut-off gateway passed `/readyz` for 2 s, so the producer returned to it after each timeout. | Product | It fails once no sequencer has answered for 100 ms, and then no gateway for another 100. |
| The driver reconnected 50 ms after a timeout, before the gateway could know. Its next timeout was then up to 400 ms. | Driver | It waits 500 ms, while half of the gateways are ready. |
| During a stall, queries read the oldest epoch within 90% of their bound. The producer's own 330 ms of failover came on top. | Both | Once no stalled partition has such an epoch, they read within 60% of it. |
| A restarted replica has no [stored aggregates](replica-warming.md), and a read that it had deferred was never hedged. | Product | For 30 s after an outage of 1 s or more, such a read is hedged to a warm replica. |

Readiness that depends on the replicas must not remove every gateway. It therefore applies only for 30 s after the gateway's own absence, since a rebuild puts recovering replicas on all servers.
It also needs half of the gateways to be ready and without an impaired replica. Their readiness alone would oscillate after a restart of the whole cluster.

| Rejected | Why |
| --- | --- |
| Close the connections of a cut-off gateway | Its clients may want its local replicas with a growing age, and they see its errors anyway. |
| Fail `/readyz` on the silence of the leader, or of all sequencers | All gateways would fail together, although queries continue. |
| Keep a replica `recovering` until it is warm | It cannot know which lists will be read, and it may be the only one. |
| Read the newest epoch during a stall | Sessions would wait longer for the partition's catch-up. 60% stays behind the 1 s at which the sequencers stop listing it. |

## Measurements

Single runs on four CPUs of a busy machine: `--scale 0.03 --query-rate 3000 --event-rate 30000`, with one worker per server. Both sides had the new driver.
The healthy p99 was 5 to 25 ms, so these runs say nothing about the target of 10.

| Fault | Worst second's staleness p99, ms: `b49d1c7b`; after | Failed queries at the other gateways |
| --- | --- | --- |
| `kill-storage` | 197; 114 | 0; 0 |
| `pause-storage` | 121; 141 | 0; 0 |
| `cut-off-storage` | 332; 174 | 0; 0 |
| `pause-partition` | 2,130 with the former driver; 1,802 | Those that need a paused partition |

All failed queries of the cut-off were its own clients'. Of the staleness after a pause or a cut-off, 100 ms are the producer's timeout.
