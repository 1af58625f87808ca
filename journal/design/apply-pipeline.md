# A pipeline for apply, and reads that do not sleep

## Problem

The main loop forked a round over the replicas every millisecond and joined it, so one preempted helper or one slow replica stalled the server. It also ran checkpoints, hashes and
maintenance. A worker that met a write latch slept with all its queries. [At peak](cores-at-peak.md), the production profile took 21.5 cores with a p99 of 10 to 23 ms, and
one worker on the standard profile had a p99 of 18 to 54 ms.

## Design

| Question | Choice | Rejected, without being built |
| --- | --- | --- |
| Who applies | Each replica has a queue. A pool thread takes the replica with the oldest epoch, and the number of threads follows the backlog. Small epochs stay on the loop. | Fixed owners: a hot partition would delay its thread's others, and the simulator would need blocking threads. |
| Barriers | Only before an epoch with a catalog. Results are recorded per epoch, or per replica after 10 ms, so the reports stay few. | |
| A replica's state | The main loop keeps the position and the pins. The writer publishes the applied epoch. Everything else takes a fair lock for one step. | Messages for statistics and pages |
| Checkpoints, hashes, index checks, maintenance | Pool threads, under that lock | |
| A reader meets the writer | It spins for 20 µs, and the writer admits it between groups of records. Otherwise its slice ends, and it is tried again after 30 µs. | Fibers: each thread-local buffer would become a hazard. Restarting the read: long ones starve. |

A worker can still sleep inside a row: on the shared replicated values, and in a subquery. `event_loop_latch_sleeps_total` counts that. [Later changes](hot-partition.md) removed most of those sleeps.

## Measurements

An idle 32-core machine, six servers, 40,000 queries/s and 250,000 events/s. One build switched the variant, and each figure is one sample of about 3 s. Answers were not checked.
The build has the cheaper writes, epochs and executor of the same period, and the [delayed witness rounds](witness-rounds.md), so **the gain of the pipeline alone was not measured.**

| Standard, scale 0.1 | Cores | Of which workers | Query p50, ms | Query p99, ms | Sends per query | Latch sleeps per second |
| --- | --- | --- | --- | --- | --- | --- |
| The balancer: two workers (10 s) | 13.1 | 7.9 | 1.5 | 3.3 | 2.3 | 1 |
| Two workers | 14.0, 13.4 | 8.2, 8.1 | 1.5, 1.5 | 3.9, 3.7 | 2.3 | 0 |
| Three workers (the host withheld CPU time) | 15.6, 19.3 | 10.1, 10.1 | 1.3, 1.4 | 4.0, 4.0 | 2.7 | 0 |
| One worker, polling | 10.9, 11.2 | 5.7, 5.8 | 1.8, 2.1 | 4.5, 6.8 | 1.7 | 0 |
| One worker without polling, as in the rows below | 10.4, 10.7, 10.3 | 5.3, 5.5, 5.3 | 2.1, 2.4, 2.1 | 5.4, 7.6, 5.8 | 1.6 | 0 |
| Sub-requests never wait for a batch | 9.6, 10.9 | 5.0, 5.3 | 1.8, 2.1 | 4.5, 5.8 | 1.7 | 0 |
| A thread per 512 KB of records instead of 128 KB | 10.6, 11.1 | 5.3, 5.4 | 2.2, 2.6 | 6.7, 9.5 | 1.6 | 0 to 1 |
| Bolt | 12.4 | 5.4 | 6.6 | 29 | 3.0 | 0 |
| Bolt, two workers | 15.8 | 8.5 | 4.5 | 18 | 3.5 | 0 |

| Production, scale 0.25 | Cores | Workers | Apply | Query p99, ms | Staleness p99, ms | Longest WAL sync above 20 ms | Latch sleeps per second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The balancer: two workers (15 s) | 17.1 | 8.5 | 5.6 | 4.9 | 71 | 42 | 33 |
| Two workers | 18.2 | 8.6 | 5.9 | 5.5 | 40 | | 42 |
| A thread per 512 KB | 18.9 | 8.7 | 6.1 | 5.8 | 49 | | 20 |
| Steps of 500 units instead of 2,000 | 18.5 | 8.7 | 6.0 | 5.8 | 40 | | 21 |
| Three workers | 21.3 | 10.3 | 6.7 | 9.1 | 68 | 31 | 40 |
| One worker, saturated | 14.5, 16.1 | 5.7, 5.8 | 5.6, 6.3 | 23, 91 | 39, 53 | | 37, 43 |

- **Where the rest goes.** With one worker: workers 5.3 cores, apply 2.6, sequencers 1.2, main loops 0.6, parsing and WAL 0.5. A worker's profile is flat: no function has 4%.
  Checkpoints at 97 MB/s added 3 cores.
- **One worker is 90% busy,** and a second one adds 2.8 cores, because both batch less. The balancer keeps its threshold of 80%, since the p99 matters most and one worker has no slack.
  Seven cores need a query that costs 80 µs instead of 130.
- **Staleness follows the disk.** All five samples above 60 ms, of both profiles, had WAL syncs of 31 to 42 ms. No step took over 20 ms, and no epoch's apply over 27 ms.
  The former 64 to 541 ms did not recur, so their cause is not proven. The samples cover only the first minute after the load, without checkpoints on the production profile.
- **Bolt** takes 1.15 to 1.2 times the cores of HTTP, now that its connections move. The difference and the latency come from the probe of the leader that precedes each transaction:
  the leader's loop was 93% busy. Probes 1.5 ms apart gave 12.6 and 14.9 cores, and a higher latency.
- An epoch took 5.5 ms to apply with a thread per 128 KB. The value is now 64 KB, which follows the trend and was not measured.

## Wrong guesses

- The latches were thought to be the whole tail of one worker. On the production profile it is saturation.
- With the writer admitting readers, suspensions should have been rare. They are 3,000 a second, and 9,000 on the production profile. Maintenance admits no readers within a step.

## Seen and left

With apply forced onto threads in tiny steps, 2 of 500 simulation seeds failed: right after a halted source's `DELETE` was acknowledged, another gateway still refused a bounded query
because of that source. The refusal is retryable and lasts until that gateway has the epoch. An unknown source first waits for the leader; a halted one did not, until [PROMISE-132](../bugs/PROMISE-132-deleted-source-still-halted.md).
