# Graceful shutdown and rolling restarts

## Problem

A rolling restart of 60 × 3 on virtual machines, one zone at a time at 40,000 queries/s, failed about
45,000 queries, with a worst second of 475 ms and 1.4 s of staleness. Cutting off a zone failed 9,800,
with 2.1 s of staleness. SIGTERM ended a node at once.

## Causes

| Cause | Whose | Change |
| --- | --- | --- |
| A stopping gateway dropped its running requests | System | `/readyz` fails, responses carry `Connection: close`, and the process waits for its requests and Bolt transactions |
| A new gateway opened its storage connections on the first queries that needed them. With the clients' handshakes on top, its first seconds had a p99 of 200 to 400 ms. | System | It connects to every storage node, 32 at a time, before it is ready |
| After the leader's exit, followers waited a random 11 to 98 ms | System | The leader names a successor, which campaigns at once: 18 to 50 ms from the signal to the election |
| The driver took any reply to `/readyz` as success, so it sent queries to gateways that had no epoch yet | Driver | It requires a 200 |
| The driver reopened all connections of a gateway at once. 100 TLS handshakes stalled a thread for over 200 ms. | Driver | One handshake per 30 ms and thread |
| Batches wait for their predecessors on every gateway, so the producer found four dead gateways one after another, at 400 ms each | Driver | On a stall it probes all gateways at once |

## Measurements

Single runs at peak load with TLS. The first four changes went in together, so their separate gains are
unknown; the driver's balancing changed with them.

| Rolling restart | Cluster | Failed queries | Worst second: p99 | Staleness |
| --- | --- | --- | --- | --- |
| Before | 180 storage machines, 8 gateways | 45,000 | 475 ms | 1,400 ms |
| The first four changes | 24 and 12, scale 0.3 | 1,183, none of them sent | 229 ms | 549 ms |
| Paced handshakes as well | 180 and 33 | 0 | 127 ms | 516 ms |

| A zone is cut off for 10 s | Cluster | Failed queries | Worst second: p99 | Staleness: at the cut; at the heal |
| --- | --- | --- | --- | --- |
| The first four changes | 24 and 12, scale 0.3 | 587 at the cut, 2,717 at the heal | 451 ms | 2,097 ms; 1,262 ms |
| Paced handshakes and probes as well | the same, minutes later | 596 at the cut | 426 ms | 647 ms; 549 ms |

The remaining failures are the requests that were sent to a gateway that never answers. They are over 1%
of one second, and count with the driver's timeout. At the heal the leader sends two followers 10 s of
log, and had iterations of 50 to 300 ms, a quarter of its time in copies and a fifth in page faults.

## Choices

- **`Connection: close` instead of closing idle connections.** Closing races with the client's next
  request, whose outcome is then unknown. After the header, the client knows that later pipelined requests
  were not executed. The race remains for a connection that is idle throughout `shutdown_delay_ms`.
- **Storage nodes do not drain.** A closed connection already makes every gateway repeat its reads
  elsewhere within a round trip, and no query failed for that reason. A long read starts again.
- **The successor runs an ordinary pre-vote and election.** The resignation only removes its delay, so
  the safety argument is unchanged. If the successor is stopping too, the others' timers apply.
- **`cluster stop` of all nodes sends SIGINT**, since no node would take over.

## Kafka sources

A stopping gateway consumed its sources until it exited, and the others then waited for
`source_failover_timeout_ms`. A source's lag counts toward `age_ms` on every gateway, so each restart
made all queries a second staler.

| Option | Verdict |
| --- | --- |
| Write a lease that names a successor | The stopping gateway does not know which others are alive, or stopping too. A wrong guess costs the whole timeout. |
| Release the lease | That fences the consumer at once, although no successor may exist. |
| **Ask for a takeover in the heartbeat** | Chosen. The takeover is the ordinary one, without its timeout, and the consumer works until it is fenced. |

The request holds the lease's token. A flag would outlive the takeover until the successor's first
heartbeat, and a third gateway would take the source again. A stopping gateway takes over nothing.

On a local cluster with an idle topic of the mock broker, the highest `age_ms` on the other gateway was
272, 228 and 273 after SIGTERM, and 168 to 262 before a signal. After SIGINT, which leaves the source to
the timeout as SIGTERM did, it was 1,251, 1,207 and 1,252.
