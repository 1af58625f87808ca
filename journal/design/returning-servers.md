# Servers that are cut off or return

## Problem

[At peak load](runs-0.3.0.md#faults-at-peak-load), the worst second after a kill or a pause came when the server returned: p99 10 to 23 ms and staleness up to 664 ms, against targets of 10 and 200.
A cut-off server gave a staleness of 1,146 ms and 1,499 failed queries, and a paused partition 2,129 ms against 2,000.

The driver now reports errors by gateway, and the longest time for which each gateway had the oldest unconfirmed batch. The stream is ordered, so that time adds to everyone's staleness.

## Causes and changes

| Cause | Whose | Change |
| --- | --- | --- |
| A returning server passed `/readyz` as soon as its gateway followed the log, while its replicas used its CPUs to catch up. | Product | It fails `/readyz` until they have caught up. |
| Its WAL replay shared a first-in, first-out pool with the parsing of live events. | Product | Recovery has the pool of large inputs. |
| A cut-off gateway passed `/readyz` for 2 s, so the producer returned to it after each timeout. | Product | It fails once no sequencer has answered for 100 ms, and then no gateway for another 100. |
| The driver reconnected 50 ms after a timeout, before the gateway could know. Its next timeout was then up to 400 ms. | Driver | It waits 500 ms, while half of the gateways are ready. |
| The driver's 32 reconnections ran their TLS handshakes on the thread that sends all queries: 2.7 ms each with P-384, which these machines' OpenSSL configuration selects. | Driver | Another thread runs them. The p99 of its send delay around a pause fell from 1.9 to 2.9 ms to 0.4 to 2.4 ms, in four runs each. |
| During a stall, queries read the oldest epoch within 90% of their bound. The producer's own 330 ms of failover came on top. | Both | Once no stalled partition has such an epoch, they read within 60% of it. |
| A restarted replica has no [stored aggregates](replica-warming.md), and a read that it had deferred was never hedged. | Product | For 30 s after an outage of 1 s or more, such a read is hedged to a warm replica. |

Readiness that depends on the replicas must not remove every gateway. It therefore applies only for 30 s after the gateway's own absence, since a rebuild puts recovering replicas on all servers.
It also needs half of the gateways to be ready and without an impaired replica. Their readiness alone would oscillate after a restart of the whole cluster.

| Rejected | Why |
| --- | --- |
| Close the connections of a cut-off gateway | Its clients may want its local replicas with a growing age, and they see its errors anyway. |
| Fail `/readyz` on the silence of the leader, or of all sequencers | All gateways would fail together, although queries continue. |
| Keep a replica `recovering` until it is warm | It cannot know which lists will be read, and it may be the only one. |
| Choose X25519, whose handshake takes an eighth of the time | The key exchange is the host's policy. |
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

All failed queries of the cut-off were its own clients'. Of the staleness after a pause or a cut-off, 100 ms are the producer's timeout. The changes of readiness and of the pool were not measured separately.

With the returning server on a CPU of its own, the other gateways' p99 at its return was within the noise of the other seconds. On shared CPUs it was two to three times as high, with or without the changes.

**Checkouts.** `--profile checkout --scale 0.1` with three servers and 500 checkouts/s, and only the hedge of cold reads switched, one run each. In the first second in which the restarted server had clients,
their p99 was 164 ms without it and 30 ms with it. The worst second of all clients had 26 and 28 ms, since that gateway had few of them. The kill itself did not show at the survivors.

**Overload.** Three servers on three CPUs. Nothing was lost or repeated, and every failed query of the first two rows was `THROTTLED`.

| Offered | Served |
| --- | --- |
| 30,000 queries/s | 29,800 |
| 60,000 queries/s | 40,500, with an answered p99 of at most 85 ms |
| 400,000 events/s | 261,000 |
| 800,000 events/s | 256,000 |

These runs of 6 s are too short to show that memory is bounded.

## Open

- While partitions catch up after `pause-partition`, the answered p99 was 100 ms for two seconds. Those answers include the queries that need these partitions, and the driver cannot tell them apart.
  During the pause it was 64 ms in the first second, in which replies wait behind those that fail after a third of their timeout, and at most 14 ms afterwards.
  In a second run these were 71 ms, and up to 145 ms in the third second after the resume, on a busier machine.
- The staleness of `pause-partition` was 1,802 to 1,851 ms in five runs, and 2,081 ms in one. There the producer left the three paused gateways one after another, in 0.9 s instead of 0.3 s.
  Why its probes did not find them together is unknown. The 60% cover a failover of 0.8 s.
- A query still takes 2.9 sends. [The known options](query-path-options.md#other-options) save no CPU time, and no other was tried.
- Handshakes between servers run on their event loops. With P-384 that is 0.9 ms for each attempt to reach a dead peer, and 1.9 ms for each connection.
