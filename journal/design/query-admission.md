# Admission control for queries

## Problem

At twice its capacity, a gateway should still answer 90% of that capacity, with bounded memory. It
cannot know its capacity: that depends on the queries, the network and the machine's other load.

A gateway executes a limited number of queries at once, queues the rest in order, and refuses a new
one if its expected wait exceeds an eighth of its own timeout. So a burst with the default 5 s
timeout is queued, and checkout queries are refused early. Queries that wait for a silent partition,
and expensive ones, give up their slot. The hard part was the limit.

## Four controllers

| Limit | Result |
| --- | --- |
| Fixed | Not built. Loopback needs about 200; 50,000 queries/s over a 30 ms path needs 1,500. |
| Shrink while the median read takes 8 ms more than twice the fastest | With compilers on the same machine, scheduling delay looked like queueing. In fault runs the limit fell to about 150 and only 28,000 to 34,000 of 40,000 queries/s were answered, while the servers used 6 cores instead of 10. |
| Shrink while a quarter of the executions take a quarter of their timeout | Cured that. On separate machines (p50 30 ms, timeout 200 ms) any bump crossed the threshold: 44,000 refusals in 230 s, with gateways 65% and storage 15% busy. When the gateway itself was the bottleneck, the limit instead grew to about 900. |
| **Shrink while the own loop is saturated, or a quarter take half their timeout; not below 256 unless they take three quarters** | Chosen. |

The mistake was the same twice: latency alone does not show whether less concurrency would help.
The loop counts as saturated when timers run over 2 ms late and that delay is a sixth of the mean
execution time. The timeout rule remains for overloaded storage, which the gateway cannot observe
directly; a utilization figure in read replies would be the better signal.

## Throughput under overload

Three pinned gateways on a quiet machine, with the third controller, answered 96,000 of 100,000
offered queries/s, but 80,000 of 125,000, 74,000 of 150,000 and 61,000 of 280,000. Refusals were the
first suspect, but a profile put them at about 2 µs each, since they are decided before the JSON is
parsed, from the connection's previous timeout. The losses were elsewhere:

1. Admission looked at the wait of the queue's *oldest* entry. That admits a whole burst before it
   reacts, and most of the burst was parsed, queued and dropped later. It now also uses queue length
   × mean execution time ÷ limit.
2. Concurrency beyond what fills the pipeline only pushes the queries' state out of the caches.

One gateway, offered 100,000 queries/s, about four times what it could do on the busy machine used;
the builds ran alternately, four times each:

| Build | Answers/s, thousands | p99 of the answers, ms |
| --- | --- | --- |
| Before | 19, 16, 27, 17 | 236, 236, 240, 229 |
| + estimated wait | 23, 19, 18, 23 | 129, 126, 186, 135 |
| + limit follows loop saturation | 24, 24, 25, 37 | 57, 75, 69, 53 |

## Ingestion

The sequencer leader throttles by holding batches; the gateway resends refused ones every 100 ms
until the timeout, and answers 429 only then, or when it holds `max_ingest_bytes`. Offered 2 million
events/s, the acknowledged position advanced by about 1.2 million a second for the whole run, with
under 5 MB pending in each gateway.
