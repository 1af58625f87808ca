# The remaining options of the query path

## Problem

At c94d669c the standard profile had a p99 of 2.7 ms on 13.2 cores, against targets of 2 ms and 7. Payment to score took 28 ms instead of 16, and Bolt's p99 was 18 ms or more.
**All four targets are still missed.** Small client pools, new connections and Bolt became faster.

One build switched the variants at run time (fb9d64e9). Answers were not checked. *Idle* is a 32-core machine at peak load and scale 0.25, with two
samples of one second per variant. *Busy* is 10 reserved CPUs of a machine that compiled on its others, with the data in memory: equal runs differ by up to half, so only large or repeated differences count.

## Adopted

Busy, in alternating runs of 2 to 4 s.

| Change | Load | Without | With |
| --- | --- | --- | --- |
| No witness round that reads the server's own clock | One server, 16 queries in flight: queries/s | 38,000, 39,000, 35,000 | 84,000, 83,000, 73,000 |
| Polling while all workers are busy | The same, after that change | 59,000, 84,000, 83,000, 73,000 | 93,000, 105,000, 96,000, 96,000 |
| Both, against c94d669c, in a slower period | The same, six runs | 32,000 to 38,000 | 70,000 to 86,000 |
| TLS handshakes on another thread | Four servers, 12,000 queries/s, 20 new connections per second: p99, ms | 5.6, 4.8 | 2.6, 1.7 |
| | The same without new connections | 3.8, 1.9 | 2.3, 1.6 |
| The feed follows a probe's own iteration | Bolt, 16,000 queries/s: p99, ms | 17.4, 10.6, 10.1, 11.1 | 10.4, 8.7, 10.6, 11.3 |
| One probe per iteration | The same, after that change | 10.4, 8.7, 10.6, 11.3 | 8.0, 8.6, 11.9, 8.8 |

- **The witness of a single server** was a sequencer on the same kernel, so each query waited to compare a clock with itself. Such a witness can only reveal a shifted time namespace, as after a process's
  restore. The wall clock shows that too, so a query starts a round only if the two clocks have moved apart. The rule needs equal boot ids and uptimes, and a sample from the last 1.5 s.
  It would also hold for six servers on one machine, but their figures stand for clusters of several hosts, so they keep their rounds.
- **A handshake** blocked a worker for about 4 ms. The benchmark connects before it measures, so it never saw that. Accepting on an inactive worker was rejected, because the connection's first
  queries would find no plans and no knowledge of failed replicas there.
- **The feed:** a leader that read a follower's reply and a probe together confirmed an epoch that it then withheld until its close. The two Bolt gains are near the noise; unit tests show the saved wait and probe.

## Layouts of the workers

Idle. Sub-requests did not wait for batches, except in the first row.

| Per server | p50, ms | p99, ms | Cores | Of which workers |
| --- | --- | --- | --- | --- |
| **Two workers**, as the balancer chooses | 0.81, 0.84 | 2.6, 3.0 | 14.1, 13.1 | 8.2, 8.2 |
| Two workers | 0.80, 0.79 | 2.5, 2.7 | 13.3, 14.1 | 8.1, 8.4 |
| Two workers, polling | 0.61, 0.63 | 2.5, 2.5 | 15.1, 15.6 | 9.8, 9.7 |
| One worker, polling | 0.90, 1.09 | 3.1, 3.8 | 11.6, 11.1 | 5.9, 6.0 |
| Three workers | 0.74, 0.79 | 2.9, 3.1 | 13.9, 15.4 | 9.1, 9.5 |
| One for clients, one for other servers' reads and witness requests | 0.84, 0.90 | 3.0, 3.4 | 12.8, 12.7 | 7.2, 7.7 |
| The same, polling | 0.54, 0.62 | 2.2, 2.9 | 14.3, 15.5 | 9.6, 9.7 |
| Two for clients, one for reads | 0.76, 0.76 | 3.0, 3.1 | 15.3, 14.2 | 9.3, 9.2 |

No layout reaches either target. A later second worker would save 2.3 cores for 0.7 ms of p99 and the slack that a failover needs, so the threshold stays.
The dedicated reader was the favourite after one busy run (1.9 against 2.6 ms), and lost here.

## Other options

The hypervisor withheld up to 7 cores in the idle runs of these, so the figures are from the busy machine.

| Option alone | Result |
| --- | --- |
| No witness, as an upper bound | 10 to 13% less worker CPU, and 1.7 sends per query instead of 2.8. The p99 fell from 2.1 to 1.3 ms at half the load, and not at full load. |
| The read peer always as the first witness, so that both share a frame | 4.27 sends per query against 4.26 |
| Rounds at least 500 µs apart | 2.1 to 2.6 sends against 2.6 to 2.9; no less CPU, and a higher p50 |
| Rounds that overlap after 100 µs | None |
| Sub-requests that never wait | None: the budget of writes is not reached. A round's sub-requests already share one write per peer. |
| A flush every 100 µs within an iteration | None |
| Coordinator slices a tenth as long | None. Of 219,000 slices and batches, 16 took over 300 µs. |
| The program's code in huge pages | Simultaneous pairs: 11,400 queries per CPU second against 11,600, and 11,300 against 12,000 |
| Link-time optimization | Simultaneous pairs: 9,300 against 9,600, and 9,600 against 9,700; the build took 48 CPU minutes |

The 65 messages per epoch were not changed; [close-records](close-records.md) has their options.

## Where a query's time goes

Worker µs per query, busy. No function of the project has over 2%.

| | Four servers, one polling worker each, 6,700 queries/s each, 96 edges | One server, 16 in flight, without polling |
| --- | --- | --- |
| Kernel: send and loopback delivery | 23 | 16 |
| Kernel: receive, sleep and epoll, with the polls | 25 | 10 |
| TLS | 14 | 10 |
| Event loop, libc, clocks | 14 | 5 |
| HTTP and JSON | 8 | 10 |
| Coordination and serialization | 14 | 11 |
| Operators and expressions | 28 | 19 |
| Graph reads | 13 | 11 |
| All, with the remainder | 144 | 95 |

The other threads take 5 cores at peak, so 7 in all would leave a query 50 µs. The transport alone takes more, and so does the rest.
For the p99, at half the load: the lightest template has 1.4 ms, the mix 2.1, and 100,000 events/s raise them to 2.2 and 2.4.

## Payment to score

The guess was the disk. But with the data in memory the idle machine had the same p50 and p99: 20 and 29 ms, against 20 and 28. The median consists of stages that grow with an epoch's size.

| Mean ms at 250,000 events/s | Idle | Busy, few queries | The same at half the interval |
| --- | --- | --- | --- |
| Half the producer's batch of 2 ms, receiving and parsing | | 2.2 | 2.1 |
| Until the seal: half an interval, calculated | 4.5 | 4.5 | 2.3 |
| Commit | 2.4 | 1.2, 1.3 | 1.0, 1.0 |
| From the commit to the close | 6.4 | 5.3, 5.6 | 4.4, 4.0 |
| Of which one server's apply | 3.5 | 2.9, 3.4 | 2.5, 2.6 |
| p50 of the whole, with the close record and the query | 20 | 14.3, 15.2 | 11.8, 11.3 |
| p99 | 28 | 22.8, 25.1 | 20.0, 19.2 |
| Cores | | 4.8, 5.3 | 5.7, 5.8 |

`epoch_interval_per_replica_us = 25` thus buys 3 to 6 ms for up to 0.9 cores, and still misses 16 ms. The default stays.

## Bolt

Each transaction waits for a probe of the leader ([WRONG-10](../bugs/WRONG-10-bolt-session-after-rollback.md)). That is six messages between four threads in sequence, often after the previous probe's.
A simulated run had no stall: at most eight trips. Busy, with 13,000 queries/s, before the two changes above:

| | p50, ms | p99, ms | Cores |
| --- | --- | --- | --- |
| HTTP | 1.1 | 3.8 | 4.8 |
| Bolt | 3.8 | 15.9 | 5.8 |
| Overlapping probes, 500 µs apart | 3.2 | 14.0 | 6.0 |
| The leader answers without a quorum, as with a lease | 1.6 | 6.1 | 5.6 |
| No probe | 0.8 | 3.5 | 4.5 |

Bolt's cores are within 1.3 times those of HTTP, and its latency is not. The last two rows weaken the order of a session: a leader whose clock stood still would answer after its deposition.
Not built: letting a rollback wait until every gateway has probed, so that other transactions need no probe. It would not cover a broken connection.

**Most of the tail was the driver's.** It wrote up to eight queries that were due together on one connection. HTTP runs those concurrently, and Bolt one after another, each with its own probe and witness round.
Official drivers pipeline no transactions, so the benchmark no longer does. Busy, three servers on four CPUs, 10,000 queries/s, in alternating runs:

| | p50, ms | p99, ms |
| --- | --- | --- |
| HTTP | 3.3, 4.4, 3.8, 7.6 | 12, 20, 11, 24 |
| Bolt, pipelined | 16, 19, 13, 15 | 80, 101, 67, 83 |
| Bolt, one query per write | 5.6, 7.5, 6.0, 5.2 | 20, 22, 21, 18 |

Letting pipelined transactions share a probe (`ae41c56c`) showed no gain: a p99 of 73 and 48 ms against 66 and 24. Asking a majority of the sequencers directly would save one of the two round trips,
but would repeat the quorum rule in the gateways, and send each gateway's probes to every member. It was not built.
