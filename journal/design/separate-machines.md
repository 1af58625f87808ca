# Running on separate machines

The figures are in `journal/design/figures-up-to-0.3.0.md`. This entry records the attempts behind them. All are
single runs on virtual machines with a tunnelled network, whose speed varies between runs, so
differences under about 30% mean little, and even a factor of three can be noise.

## Query p99 at 40,000 queries/s and 250,000 events/s

| Step | Cluster | p50 | p99 |
| --- | --- | --- | --- |
| First run, before write pacing; the driver writes nearly every query alone | 6 partitions on 6 machines | 23 ms | 82 ms |
| The driver uses 2 connections per gateway | same | 25 ms | 102 ms |
| Write pacing at 50 µs per write; the driver gathers queries for 1 ms | 60 × 3 on 180 machines | 33, 35 ms | 81, 81 ms |
| Pacing at 150 µs; 16 instead of 64 queries per write | same | 28 ms | 74 ms |
| The driver gathers for 2 ms | same | 29 ms | 79 ms |
| No pipelining in the driver | same | 26 ms | 75 ms |
| Latency-aware replica choice, pacing at 50 µs, 20 s after a restart of everything | same | 39 to 54 ms | 87 to 213 ms per second |
| The same build plus later tuning, with the replicas packed | 60 × 3 on 24 machines | 17, 17 ms | 45, 44 ms |

Wrong guesses:

- That head-of-line blocking in the driver's pipelined connections set the tail. Without pipelining,
  p99 did not move.
- That slow storage machines set it. Smoothed round trips did range from 3 to 16 ms by peer, but the
  run with latency-aware replica choice was the worst of all. That run also differed in its pacing and
  came right after a restart, so it does not show that the choice does harm; it only fails to show a
  gain. A later comparison on one loaded cluster removed it ([hedging](hedging.md)).

What did matter is the number of peers per gateway. With 180 storage nodes a gateway sent 30,000
sub-requests/s to 60 peers and used 0.55 to 0.8 cores for only 5,000 queries/s. Partitions that share
their replica set share a sub-request, so 24 nodes need 3.8 sub-requests per query to 8 peers.

## What sets the tail on 180 machines

An instrumented gateway logged, every 5 s, its query latency, its read latency by peer, its writes and
its loop delay, and switched between variants by the wall clock. That gave interleaved comparisons in one
run. Storage machines had one core, and the scale was 0.3 except in the last row.

| Step | Gateways | p50 | p99 |
| --- | --- | --- | --- |
| Gateways in turn, 16 queries per write | 9 | 37 ms | 96 ms |
| Twice the gateways | 18 | 25 to 37 ms | 79 to 111 ms |
| The driver picks the gateway with the fewest unanswered requests | 18 | 24 ms | 67 ms |
| At most 4 queries per write, every 200 µs | 18 | 20 ms | 53 ms |
| One query per write, which saturates the driver's tunnel | 18 | 24 ms | 68 ms |
| One query per write, at half the query rate | 18 | 11 ms | 35 ms |
| 4 per write; other machines and a later commit | 33 | 13 ms | 48 ms |

1. **The slowest gateway.** At equal load, gateways' own p99 ranged from 25 to 82 ms, and each had nearly
   the same latency to all of its peers. The slow ones had loop delays of 10 to 16 ms at 55 to 67% CPU, and
   which were slow changed within minutes. With requests in turn, one gateway of 18 holds over 1% of the
   queries, so more gateways alone did not help. Once each has little load it hardly matters: with 33,
   taking them in turn gave 50 ms.
2. **Replies leave in order**, so a query that is pipelined behind ten others has their worst latency. The
   earlier experiment missed this because removing pipelining overloaded the driver's tunnel.
3. **A burst every 2 s.** p99 alternated between about 42 and 60 ms. No timer of ours has that period, and
   a machine with no node running sent the same 2,000 segments: it is the tunnel's. After a network
   partition had healed, the alternation was gone, and 60 s of p99 were 30 to 55 ms, mostly under 40.

Neither the [flush policy](flush-policy.md#on-a-slow-network) nor the [choice of replica or an earlier
hedge](hedging.md) paid. Under 0.2% of reads waited for their epoch. So the gain is from the client's
balancing and from the number of gateways, not from the server's defaults. Not tried: forwarding
sub-requests among storage nodes, which would cut a gateway's packets.

## Scaling

The first attempt gave 20,000, 14,000 and 70,000 queries/s within 50 ms. The middle size had a p99 of 57
to 60 ms at any rate, which is what one slow gateway does when requests go in turn; those machines are gone,
so this is inferred. With balancing by load, and drivers scaled too, the result was 26,000, 52,000 and
88,000. Taking the median driver instead of the worst, it was 36,000, 60,000 and 88,000. The smallest size
ran twice, because a gateway's machine stalled for 50 to 150 ms each second in the first run; both gave 26,000.

A second series, on other machines and a later commit, never got within 50 ms. To rule out a regression, the
two commits alternated on the smallest size, at 22,000 queries/s: new 20 ms, old 136 ms, new 69 ms, old 59 ms.
Simulations were running on other machines of that cluster. Capacity at a latency bound so close to the
network's own tail mostly measures the hosts; the answered rate at saturation was the same in both series to
within 10% on the two larger sizes.

Rolling restarts and the loss of a zone are in [graceful shutdown](graceful-shutdown.md).

## Bugs found

- **Admission control collapsed on a slow network.** The concurrency limit shrank when a quarter of
  the queries took over a quarter of their timeout. Here that is ordinary network latency, which less
  concurrency cannot cure, and for 10 to 20 s after each fault the gateways refused about 500 queries/s:
  44,000 in one 230 s run. The limit now shrinks on the gateway's own saturation, or when queries near
  their timeout. A later 170 s fault run, on 24 machines, had 32 such refusals.
- A new gateway's first status called 187 healthy nodes down, while its TLS connections were opening.
- The load driver gave up after 3 s while opening about a thousand TLS connections.

One result looked like a bug and was not: cutting off four machines stalled acknowledgements for the
whole 10 s. Two of them were replicas of one partition.

## 1,003 nodes

Ingestion and failover held at once. Queries did not stay within 50 ms at any rate: 11 sub-requests per
query on average, and up to 330 for a split hub, on two-core machines that each ran five or six nodes.
Staleness was at its target's edge because the epoch interval was 200 ms at this size, which was chosen
for 990 processes that share one disk.

The interval is now at most 100 ms unless the servers share a host. On 180 one-core machines staleness p99
fell from 475 to 549 ms to 193 to 211 ms, and the busiest sequencer went from 0.36 to 0.41 cores. p99 at
1,000 queries/s fell from 112 to 37 ms. That run also had 33 gateways instead of 8, which connect to all
storage nodes before they are ready, so the gains cannot be attributed separately. Not tried: splitting hubs
over fewer partitions.

## One production-size partition

Loading ran at 420,000 rows/s at first and averaged about 225,000, on one event loop per replica. The
first restart took 186 s, against a target of 30 s. A checkpoint is due only when the WAL is half the
size of the last one, and is rate-limited, so 1.9 GB of WAL (about 40 million events) had to be applied
again on one core. With an empty WAL a restart took 37 s. The graph store alone loads such a checkpoint in 16 to 19 s of CPU time. Next steps:
bound the WAL by replay time rather than by relative size, and load a checkpoint on several threads.
[Write path](write-path.md) continues from there.

## Version 0.1.0 at peak load

Scale 1, 40,000 queries/s and 250,000 events/s, with 5 sequencers. The oracle checked 202,000 answers
of these runs and the fault runs; none was wrong.

| Storage machines | Gateways | Commit | Seconds | Query p50 | Query p99 (target 50) | Staleness p99 (target 500) |
| --- | --- | --- | --- | --- | --- | --- |
| 180 with 1 core, one replica each | 33 | 72e3db7 | 60 | 13 ms | 48 ms | 129 ms |
| The same, gateways in turn (`--round-robin`) | 33 | 72e3db7 | 16 | 13 ms | **50.2 ms** | 113 ms |
| The same, least busy gateway | 9 | 72e3db7 | 16 | 31 ms | **67 ms** | 152 ms |
| 24 with 2 cores, 7 or 8 replicas each | 12 | 73981fb | 60 | 14 ms | 45 ms | 131 ms |
| The same, gateways in turn | 12 | 73981fb | 20 | 15 ms | **77 ms** | 143 ms |

In the first run, every other second contained a burst of the tunnel's own traffic. Those seconds had a
p99 of 46 to 83 ms, and the others 25 to 37 ms.

The gateways' packet rate is the bottleneck. A query makes 6.2 sub-requests on 180 machines and 3.8 on
24, and a gateway with 60 peers can batch few of them. Add gateways, or use fewer, larger storage nodes.

The first layout has 302 cores. A machine's busy cores, with its tunnel, were 0.28 to 0.55 for storage
(12 sampled), 1.4 to 1.6 for a gateway (2 sampled), 1.5 for the leader, 0.8 to 1.0 for a follower and 3.0
for the driver.

### Faults under that load

180 storage machines and 33 gateways. The figures are the worst one-second p99, from the fault until the
nodes had caught up. Without a fault, they were up to 83 ms and 197 ms.

| Fault | Query p99 | Staleness p99 | Failed queries |
| --- | --- | --- | --- |
| One storage machine loses power | 71 ms | 139 ms | 0 |
| A storage machine is destroyed and replaced | 55 ms | 250 ms | 0 |
| The leader is killed | 47 ms | 252 ms | 0 |
| The leader, a follower and a storage machine are cut off for 8 s | 82 ms | 1.2 s | 0 |
| One disk is limited to 20 operations/s | 49 ms | 124 ms | 0 |
| One sequencer's clock is a day ahead | 53 ms | 123 ms | 0 |
| One of three zones, with 11 gateways and 2 sequencers, is cut off for 10 s | 442 ms | 1.2 s | 1,426, of which 1,039 were sent to its gateways and never answered |
| Rolling restart with SIGTERM, one zone at a time | 127 ms | 516 ms | 0 |
| All machines lose power, and are started 7 s after the first | no service for 11 s | 15 s | all, meanwhile |

Each network partition took 2 to 5 s to reach all machines. In every run the stream ended at exactly the
last event sent, and no reply had a decreasing epoch or exceeded its staleness bound.

## Twelve 8-core machines

The aim was a p99 of 20 ms; [the summary](figures-up-to-0.3.0.md#twelve-machines-at-peak-load) has the result. Trials at scale 0.3 of the standard profile:

| Trial | p99, ms | Verdict |
| --- | --- | --- |
| Workers and lists in time order, against 0.1.0; one driver | 41 and 36, against 38 and 35 | No gain |
| Seven drivers instead of one, on 0.1.0 | 28 to 32 | The single driver added queueing |
| Hop forwarding (1.03 rounds per query); seven drivers | 27 to 32 | No gain outside the noise |
| Compression on; off | 37 and 31; 38 and 27 | No gain |
| 400 µs between writes | 39 | No gain |
| One worker | 41 | No gain |
| No events, at 40,000 and at 4,000 queries/s | 22; 19 | The floor of this network |

The tunnel used 1.1 to 1.3 cores of each machine. Seen and left:

- A few queries of healthy runs fail with "replicas have been silent for 67 ms" although their timeout is
  200 ms. They come within one second from all drivers, which suggests a stall of one gateway's own link.
- A gateway with a capped link does not withdraw, and the producer's ordered stream waits for it.
- `epochgraph-bench follow` gave no result when it was started while one machine lost packets.
