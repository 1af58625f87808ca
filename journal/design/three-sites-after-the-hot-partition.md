# Three sites after the hot partition's fix

## Question

Does this code hold 100,000 checkouts/s at a p99 of 20 ms through the loss of a site, and if not, what limits it?
In the [earlier runs](cluster-runs-0.3.0.md#the-limit-is-one-partition), the partition of the largest merchant saturated at 12,100 checkouts/s while most machines were idle.
Commit `5b653247` fixed that on one machine, whose 32 cores saturate before one partition does. Only the target's 24 servers can show the next limit, so they are the smallest cluster that answers the question.

**It does not.** The servers answered at most 27,000 checkouts/s beside events, and no rate met 20 ms. Each figure is from one run on oversubscribed hosts.

## Method

The servers ran the source of `225fb1c6` with TLS and the defaults of `config generate`: the checkout profile at scale 5, 60 partitions × 3 replicas, on 24 AMD EPYC virtual machines with 8 cores, eight in each of three sites 30 ms apart.
Each site had one driver with 6 cores for its own gateways. Another in the east sent the events, and 210 more checkouts/s that measured the staleness. The cluster ran for 27 minutes, or 95 core-hours.

A driver replays the stream at 1.6 million events/s before it starts. With commit `55136cd3`, `follow` replays once for a series of rates. Opening the connections took seconds, so the sites began a step up to 10 s apart.
The CPU and event figures are from the seconds that all three share.

| Condition | Measured |
| --- | --- |
| Idle round trip inside a site, 24 pairs | p50 1.5 to 6.0 ms; p99 2.3 to 22 ms, with a median of 7.5. The target of 20 ms therefore scales to about 21. |
| Cores withheld by the hypervisor, under load | 0.6 to 1.8 per server on average. One server in the central site lost over 4 in most runs, and one in the east up to 4.9. |
| The drivers | They lost up to 3.6 of their 6 cores. The p99 of their send delay, which counts as latency, was up to 21 ms beside events. |
| The network's tunnel | 0.3 to 1.2 cores per server, besides its kernel threads |
| Load; memory | 158 s; 109 bytes per edge and replica |
| The index on `risk_score` | Partition-local throughout, since it exceeds `max_replicated_index_bytes` |

The 16 queries of a checkout took about 22 rounds and 60 sub-requests in all.

## Rates

Cells with three values are west, central and east. A failed checkout counts as at least the timeout of 200 ms. "Apply" is the mean of `storage_apply_seconds` on the three servers of the largest merchant.

Beside 100,000 events/s, 12 s each:

| Offered | Answered | p50, ms | p99, ms | Failed, % | Events/s | Staleness p99, median second | Server cores | Apply, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1,500 | 1,500 | 16, 29, 42 | 58, 87, 116 | 0 | 100,000 | 231 ms | 30 | 4, 4, 6 |
| 6,000 | 6,000 | 24, 52, 57 | 110, 133, 147 | 0.1, 0, 0 | 100,000 | 263 ms | 37 | 5, 5, 7 |
| 12,000 | 12,000 | 48, 80, 74 | 195, 172, 176 | 0.8, 0.1, 0.2 | 100,000 | 342 ms | 48 | 7, 5, 7 |
| 24,000 | 22,300 | 126, 97, 128 | Timeout | 16, 1.9, 2.9 | 100,000 | 483 ms | 81 | 32, 16, 18 |
| 36,000 | 27,000 | Timeout, 118, 143 | Timeout | 53, 9, 13 | 92,000 | 1.1 s | 85 | 38, 31, 46 |
| 48,000; the events ended during this step | 41,500 | 131, 124, 137 | Timeout | 21, 15, 5 | Mostly none | | 76 | |

Beside 400,000 events/s, 15 to 20 s each. The first five rows are one series, which began 30 s after the load with a backlog of 3 s. The last two came five minutes later.

| Offered | Answered | p50, ms | p99, ms | Failed, % | Events/s | Staleness p99, median second | Apply, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,500 | 1,490 | 50, 50, 62 | Timeout, 172, 184 | 1.7, 0.6, 0.4 | 465,000, catching up | 2.4 s | 111, 200, 233 |
| 6,000 | 5,700 | 74, 80, 127 | Timeout | 4, 2, 8 | 213,000 | 7.6 s | 82, 204, 118 |
| 12,000 | 11,000 | 108, 61, 137 | Timeout, 178, timeout | 12, 0.6, 13 | 312,000 | 13 s | 371, 74, 240 |
| 24,000 | 17,600 | 184, 127, 182 | Timeout | 37, 14, 29 | 193,000 | 22 s | 336, 151, 353 |
| 36,000; the events ended during this step | 21,400 | Timeout, 170, 160 | Timeout | 58, 40, 25 | | | |
| 30 | 30 | 15, 26, 37 | 87, 93, 126 | 0 | 399,000 | 344 ms | 17, 25, 188 |
| 6,000 | 5,800 | 46, 98, 68 | 182, timeout, timeout | 0.8, 6, 0.9 | 337,000 | 2.9 s | 117, 232, 219 |

The leader handed over three times during the first series.

## The limits

1. **Latency: probably the hosts.** With almost no checkouts, the p99 was already 87 ms. A checkout reads all eight servers of its site in several rounds, so it waits for the most starved one.
   At 1,500/s those lost 0.8, 4.2 and 2.9 cores, the eastern driver 2.1, and the p50s were 16, 29 and 42 ms. The earlier run's better hosts gave a p99 of 30 to 57 ms at 6,100/s, so this run cannot show whether latency has changed.
2. **Checkouts: CPU.** At 36,000/s, the servers' machines used 114 of 192 cores, the tunnel's 29 among them, and lost 27. The event loops of the busiest server in each site were idle for only a quarter of the time.
   Profiles at 24,000/s were flat: no function of the server had more than about 2%. From 6,000 to 12,000/s, each further checkout cost 1.9 ms.
   At that cost, 100,000/s need about 190 cores before any event, and the two sites that survive have 128. **Quiet hosts would not reach the target either;** it needs about 1 ms or less ([budget](checkout-budget.md)).
3. **Events: still the largest merchant.** At 6,000 checkouts/s and 400,000 offered events/s, its partition applied 37,000 records/s and most others 10,000. Its servers took 117 to 232 ms per epoch, and the median server 22 ms.
   One of them lost only 0.1 cores, so the hosts alone do not explain it. They used about half of their cores. On the one whose scheduler statistics were recorded, the apply threads ran for 0.8 cores in all, and waited almost as long for a CPU.
   The profiles of the other two had no dominant function. The cause was not found.

**Wrong guess:** that the fix had removed that partition as a limit. At 12,000 checkouts/s the stream reached 312,000 events/s, against 182,000 to 233,000 before, but equal loads gave 213,000 and 337,000 here, so even that gain is uncertain.

## Faults

One run of 740 s had 6,000 checkouts/s and 100,000 events/s. The first four faults hit one server in the west without a sequencer, for 20 s each.
The cells are the median one-second p50 and p99 in ms, and the share of failed checkouts, including those at the faulty gateway. Most phases, healthy ones too, had a second whose p99 was the timeout.

| Phase | West | Central | East | Slowest acknowledgement, ms |
| --- | --- | --- | --- | --- |
| Healthy, 21 s | 42, 115; 0.4% | 87, timeout; 5.1% | 58, 119; 0.1% | 582 |
| Killed | 87, timeout; 4.1% | 74, 175; 0.7% | 48, 111; 0.4% | 467 |
| The minute from its restart | 43, 118; 1.1% | 63, 144; 0.1% | 50, 115; 0.1% | 438 |
| Paused | 83, timeout; 3.4% | 65, 159; 0.3% | 48, 109; 0.01% | 1,016 |
| Delayed by 60 ms | 82, timeout; 3.5% | 63, 153; 0.4% | 39, 103; 0.1% | 274 |
| Healthy, 20 s | 21, 71; 0.1% | 65, 143; 0.05% | 48, 117; 0.02% | 207 |
| Losing 10% of its packets | 44, 165; 0.6% | 76, 176; 0.3% | 50, 124; 0.1% | 270 |
| Healthy, 17 s | 32, 97; 0% | 70, 145; 0% | 46, 111; 0.1% | 549 |
| The west is cut off with the leader: 8 s | Failing | 68, 166; 0.2% | 67, 152; 1.1% | 983 |
| The other 292 s | All fail | 72, 159; 0.3% | 48, 120; 0.1% | 713 |
| The first minute after its return | 170, timeout; 45% | 60, 135; 0.04% | 47, 120; 0.1% | 377 |
| The second | 118, timeout; 15% | 57, 126; 0.03% | 44, 113; 0.2% | 754 |
| The third | 54, 141; 0.2% | 62, 145; 0.1% | 59, 143; 0.4% | 352 |

- The stream ended at exactly the last of its 134,452,755 events. None of the 319,522 answers checked in all runs, those of 0.2% of the checkouts, was wrong.
- In each of the first three faults, the other western gateways had a second with a p99 above 200 ms. Reading eight partitions at another site adds about 50 ms to the p50, which leaves no room for a p99 of 100 ms here.
- The killed server was ready 14 s after its restart. It was not dead long enough for a rebuild, which only the [earlier run](cluster-runs-0.3.0.md#three-sites) shows.
- The leader had moved to the producer's site, so four graceful restarts of its sequencers moved it to the west before the cut. The slowest acknowledgement during them took 541 ms.
- A new leader was elected 0.7 s after the cut. After 5 to 6 s, the two other sites each took 1,000 more checkouts/s for the west's clients; in their first seconds, 2 and 7% of those failed, and then 0.1 to 0.2%.
  Ingestion kept its rate throughout, whereas it fell 78 s behind in the earlier run.
- All 60 replicas of the returned site were copied, and served after 110 s. Its gateways passed `/readyz` after 30 s, their limit for catching up, and its driver never left. For the next minute they read mostly at other sites, and up to half of their checkouts failed.
- The return also started three needless moves: [PROMISE-137](../bugs/PROMISE-137-moves-at-the-end-of-an-outage.md).

In the rehearsal on one machine, the oracle rejected 192 answers. The script had stopped the servers before the producer had recorded those positions.
