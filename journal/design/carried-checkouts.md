# Checkouts that carry their payment

## Problem

At `013b2f1f`, 3,000 checkouts/s had a p50 of 17 ms, and of 150 ms when each [carried its payment](checkout-requests.md), for 2.6 and 3.6 ms of CPU each.
On a starved host, offering 3,000, 6,000 and 10,000/s gave 1,906, 1,125 and 678 answers/s ([runs](runs-0.3.0.md)). There are two causes, and neither is a cost of the payment.

All times here are from five CPUs of a busy machine, with three servers, 12 partitions, epochs of 9 ms, and syncs replaced by a sleep of 0.4 ms.

## They wait for a backlog that plain checkouts hide

Both kinds of run were overloaded. The plain one acknowledged 237,000 of 250,000 events/s, so its apply backlog was at the throttle's limit, and its checkouts read an old epoch quickly.
A carried checkout waits for that backlog. Its timeouts shed 27% of the reads, which let apply reach 249,000 events/s, so the backlog settled just below the timeout.
The queries took 7.8 cores in both runs; the higher CPU per checkout is that figure divided by fewer answers.

| Scale 0.06, 50,000 events/s, of which 20,000 for one merchant | Checkouts: p50, ms | Acknowledgement: p50, ms |
| --- | --- | --- |
| 200/s, plain; carried | 3.5; 17 | 16; 17 |
| 600/s | 3.5; 21 | 16; 19 |
| 1,200/s | 7.7; 135 | 20; 106 |

The carried latency follows the acknowledgement's. The backlog does not depend on the payments: the plain run at 1,200/s, repeated, took a mean of 102 ms from commit to close, and the carried one 22 ms.
That plain run had 121,000 suspensions at the writer's latch for 161,000 reads. The reads of a hub [slowed its partition's apply](hot-partition.md), which is fixed there.

| Wrong guess | Evidence, from pairs of runs below the capacity |
| --- | --- |
| A request costs the sequencers much | 0.33 against 0.37 cores at 1,000/s, and 1.07 against 1.06 with six servers |
| Bursts cost more CPU | The servers took 2.2 against 2.5 cores, and 3.45 against 3.43 |
| Reads arrive before their replica has the epoch | 0.1 to 1.5% of the reads were held, against 0.02 to 1% |
| The driver | It took 0.15 cores in both |

## Admission did not see the requests that wait

[Admission](query-admission.md) refused a request if the queue of statements was an eighth of its timeout long. A request with `events`, `min_epoch` or `min_positions` joins that queue only when its epoch closes.

- Under overload, everything was accepted for one acknowledgement time. Then the queue was too long, requests failed after they had written, and everything was refused until the server was idle.
- Below the capacity, the requests of one close join together, and that burst alone caused refusals: 801 of 12,500 at 2,500/s, against 74 plain ones.

`ProjectedQueue` now computes the delay as if each such request had joined on arrival. Its service time is the time with a backlog, divided by the statements that started, in the lower of two windows of 200 ms.
So it is zero without a backlog, and one stall does not raise it. The real queue may then be a third of the timeout long. Other requests are admitted as before.

`WaitingOverloadTest` has a capacity of 1,000 requests/s and syncs of 30 ms. Cells are the requests with `events` that were answered in one second, and those that failed after their admission.

| Offered per second | 800 | 2,000 | 5,000 |
| --- | --- | --- | --- |
| Before | 731; 0 | 653; 160 | 625; 1,340 |
| The projection alone | 731; 0 | 790; 0 | 779; 0 |
| With a third for bursts, unless the queue has not been empty for two thirds of the timeout | 800; 0 | 856; 0 | 968; 0 |
| **With a third for bursts** | 800; 0 | 978; 0 | 978; 0 |

The third row was to keep these requests from displacing plain ones under a lasting overload. It brought the oscillation back, and a longer timeout already gives a request that precedence.

Real servers, at scale 0.02 and 20,000 events/s, in two alternating pairs of runs of 4 s:

| Offered per second | Before | After |
| --- | --- | --- |
| 2,500: refused; p99, ms | 185, 211; the timeout | 0, 0; 39, 42 |
| 6,000: answers/s; p50, ms | 3,974, 3,838; 55, 56 | 3,347, 3,993; 90, 72 |
| 12,000: answers/s | 3,599, 3,379 | 3,477, 3,685 |

Their acknowledgement took only 25 ms, so they did not oscillate, and the gain is the first row. The price is a longer queue under overload.

## Both fixes

The first table's load, in two alternating pairs of runs of 5 s. "After" also has other changes of the same day. Cells are p50 and p99 in ms, and the failed checkouts.

| Carried checkouts/s | `b49d1c7b` | After |
| --- | --- | --- |
| 1,200 | 37, timeout, 676; 54, timeout, 792 | 20, 42, 0; 23, 58, 0 |
| 1,800, near the limit of the CPUs | 50, timeout, 1,117; 74, timeout, 2,551 | 25, 76, 15; 54, timeout, 461 |

**The target of 30 ms at 10,000/s is not reached.** A carried checkout takes an acknowledgement and then its queries, and the acknowledgement alone has a p99 of [about 28 ms](query-path-options.md#payment-to-score) at peak.
The explanation of the 32-core runs rests on their recorded rates and on this smaller reproduction.

## The oracle's uncertain answers

Uncertain answers were not checked. The driver never learned whether a failed request had written its payment, so one failure made its merchant's features uncertain for the rest of the run, and `ring_merchants` for all cards.

- The driver now sends the events of a failed request again, with the same id, after 20 s or at the end of the run. The reply has their position, so the check also covers exactly-once retries.
- A payment that races with its card's delete remains uncertain. Its neighbours in the log now narrow that interval, and it affects only the time windows that contain it.

With 6,000 checkouts/s offered and about a third refused, 2,458 of 4,864 answers were uncertain before. Two runs afterwards checked all of 4,880 and 5,010, and none was wrong.
