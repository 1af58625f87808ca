# Choosing replicas, retrying and hedging

## Problem

One paused, killed or slow replica must fail no query and keep the worst second's p99 under 50 ms.
Reads must also stay on few peers, because packets cost more than their contents, and the remedy
for one slow replica must not triple the load when all are slow.

Figures are for 60 partitions × 3, scale 0.1, 40,000 queries/s and 250,000 events/s on 32 cores.

## Design

| Question | Choice | Rejected |
| --- | --- | --- |
| Which replica | Gateway g stays on replica g mod 3 of every partition | A random or least-loaded replica for each read triples the peers and empties the batches. |
| When to hedge | After twice the 95th percentile of read latency, at least 5 ms | A fixed delay is wrong on either loopback or a real network. |
| How many | A token bucket: 10% of reads, burst 1,000; unlimited after 8 delays | No budget: overload makes every read late, and then every read is sent three times. |
| After a hedge | Avoid that replica, or its whole server if it is silent | Hedging each read anew: all reads of a paused server wait 5 ms, and they exceed the budget. |
| When to return | A copy of a real read, which no query waits for, succeeds promptly | A timeout or a ping: a resumed replica answers pings long before it has caught up. |
| Timers | One 1 ms check while any read is outstanding | A timer for each of 240,000 reads a second. |
| Long reads | The replica says that it deferred the read; it is hedged only after 200 ms without an answer to pings | Hedging by latency runs every scan three times. |

In the unit simulation, a paused replica causes fewer than 10 hedges in 1,000 reads, none slower
than 10 ms; with all three replicas at 20 ms, hedges add under 7.5% of reads. On 180 processes with
9 pinned gateways, pausing a storage node for 4 s failed no query, and the worst second's p99 was
26 ms; killing the leader failed none, and gave 13 ms.

## What the first version got wrong

**It blamed replicas for its own delays.** Time counted from the call that queued a read. After a
long iteration, reads looked overdue before they were written, or while their replies sat unread in
the socket. On a busy machine 1% of reads were hedged, and gateways avoided up to 15 healthy
replicas. A read's clock now starts at the first check after it was queued, and is compared with the
time at which the check was due, before which every reply has been read. A later run, no less
loaded, hedged 0.02%; the two were not a controlled pair.

**Waiting for a paused partition hurt queries that did not need it.** For the first 1.8 s of a
pause, queries read the closed epoch, which the paused replicas have, so nothing said that they
would fail. The 10% that touched the partition waited out their timeout, and HTTP replies leave in
order: the median of *all* queries was 133 and 123 ms in those two seconds, against 7 ms before. A
query with `max_staleness_ms` now fails once all replicas have been silent for half its timeout,
and later ones fail at once. p99 of the answered queries over such a run went from 178 to 56 ms (the
first on a busy machine, the second on a quiet one). Queries without a bound still wait: their
clients prefer an answer, and a remembered silence must not fail the first query after a resume.

The wait is now a third of the timeout, because 56 ms still missed the target of 50. A second stall
came at the *resume*: at scale 1, 1,484 queries timed out and p99 of the answers was 178 ms for two
seconds. The likely cause is that a partition stopped counting as stalled with its first progress,
while it was still 10 s behind the epochs that queries read. The sequencers now list it until it is
less than a second behind; a unit test covers that. On 8 partitions, which catch up in 0.3 s, the
resume's second had a p99 of 22 ms before and 6 ms after, in one run each, and neither run had the
timeouts.

**A replica that is slow but never late was kept.** On 180 virtual machines, round trips ranged from
3 to 16 ms, only about 15 hedges a second fired, and p99 was 74 to 81 ms, because a query waits for
its slowest peer in each round. While the preferred replica averages over 2 ms, the gateway
sampled the others four times a second, and moved after 8 samples if one was 1.5 times and 1 ms
faster. It returned to its own replica when that was within an eighth.

**That choice is removed** (last present in 1e556e8). The premise was wrong: latency varies by gateway,
not by replica. On 180 storage machines, one gateway's median to its 60 replicas ranged from 2.7 to
5.8 ms and another's from 13.5 to 17.4 ms. The variants below alternated every 5 s on one loaded
cluster with 18 gateways; each cell is the median of the one-second p99s.

| Variant | Gateways in turn, 16 s each | Least busy gateway, 8 s each |
| --- | --- | --- |
| Fixed replica | 88 ms | 61 ms |
| Latency-aware | 92 ms | 69 ms |
| Fixed; hedge at the 95th percentile, not twice that | 98 ms | 66 ms |
| The same, without avoiding the replica afterwards | 93 ms | 62 ms |

On a slow gateway, noise made the latency-aware choice use up to 112 replicas instead of 60, which
means more packets where they cost most. The earlier hedge repeated about 2% of the reads instead of 0.2%,
for no gain at the client.

## A minority of slow servers

With [three sites](cluster-runs-0.3.0.md), one slow server of eight had more than 5% of the reads, and so set the percentile: the delay reached 349 ms against a timeout of 200.
The estimate now leaves out a server whose mean latency is above 5 ms and three times the median server's. In the unit test, one to three servers of eight at 150 ms leave the delay at 8 ms instead of 300.

A percentile for each server was rejected. With 60 peers each would get a sixtieth of the samples, and by calculation would need 12 s to fall from 20 to 5 ms.
One of two peers is no minority, so there the delay still follows the slower one if it slows down gradually.

## Deadlines, holds and silent servers

At full size a starved gateway's delay grew to 210 ms, beyond the timeout. Four changes followed, whose [joint gain](slow-machines.md#the-simulated-cluster) in the simulation is 4 to 5% of the p99 and a third of the failures.

- A read waits for at most a quarter of its remaining time, but at least twice the median latency. Without that floor, a slow network would hedge every read.
- Once one read finds a server silent, its other short reads are hedged in the same check.
- A read that two replicas hold goes to the third, if that is in the same site.
- A long read leaves a silent server after a quarter of its timeout, between 50 and 200 ms. Only a unit test shows this one.

All of them take tokens. The conclusion above, that latency varies only by gateway, was too strong: a gateway's own samples could not tell replicas apart, but [the servers' own measurements](slow-machines.md) can.
