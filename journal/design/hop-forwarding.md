# Hop forwarding

## Problem

Every hop returned to the gateway, so three hops took six one-way trips. On twelve machines with an idle
round trip of 2.8 ms, queries averaged 2.1 rounds, and their p99 was 19 ms even at a tenth of the peak load.

## Design

A server whose reply is at most 4 KB sends its rows to the servers of their next hop. Each such branch
replies to the gateway, and each reply lists its own branches. Three hops then take four trips.

- **The coordinator is unchanged.** The gateway concatenates the tree's rows and partial results into one
  reply, as if the first server hosted more partitions.
- **A failure costs one round.** A reply also carries the input rows of its branches. If a branch is
  refused, fails or misses the hedge delay, those rows go to the coordinator, with its retries and hedges.
  Repeating the whole tree instead would save those bytes, but repeat the hops that had succeeded.
- **Branch ids are random.** If a request runs twice, only the branches of the counted reply count.
- **The gateway chooses the servers**, so forwarding stays in its zone and avoids the replicas that it avoids.
- **A branch's reply uses the gateway's own connection.** The gateway announces a route key on it every
  second. The connection usually belongs to another worker, so the reply crosses threads.

Rows still return to the coordinator for scans, split nodes, loops that need its deduplication, shared
values, `rand()` and `PROFILE`, and once `EXISTS` has a result. A tree has at most 24 branches.

## Measurements

| Set-up | Through the gateway | Forwarded |
| --- | --- | --- |
| Simulator, 3 ms round trip, three hops on a sparse graph: mean latency over 24 seeds | 7.0 ms | 5.1 ms |
| 12 servers on loopback, standard profile, 1,500 queries/s: rounds per query | 2.11 | 1.05 |
| The same: sub-requests per query | 2.88 | 2.96 |
| The same: server CPU per query (one run each, on a saturated host) | 290 µs | 347 µs |

The metric of rounds counts a tree as one round.

## When it is used

Forwarding costs CPU and saves nothing on a fast network. A gateway uses it while its fastest remote read
takes at least 400 µs, and while it reads from 2 to 64 servers. Both limits are estimates.

The upper one was 12, on the guess that wider trees have many more messages than rounds have. It is the other way round, because rows seldom share a server when there are many.
In the [simulated cluster](slow-machines.md#the-simulated-cluster) without stalls, forwarding added 9% reads with 20 partitions and 3% with 60. With 60 it took the p50 from 6.6 to 5.5 ms, and the p99 from 9.9 to 8.2 ms.

A link between two storage servers can fail while the gateway reaches both. If more than 10% of the trees
time out, forwarding is suspended for 250 ms, and four times as long after each recurrence, up to 30 s.
The first version backed off on any two timeouts within 100 ms, which a noisy network would also produce.
