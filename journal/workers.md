# Workers: one server per host

## Problem

A server had one event loop, so a host ran many processes and nearly every hop of a query was a
message between two of them. A sub-request cost about 92 µs of CPU, against 20 µs for executing a
whole query. Shared-memory rings and polling hid that on one host only.

## Design

| Question | Choice | Rejected, without being built |
| --- | --- | --- |
| What runs on a worker | Queries and reads. Other HTTP requests are forwarded to the main loop. | A whole gateway: ingestion limits, stream errors and status would need merging, and the leader would feed every worker. |
| How a worker learns of epochs | The main loop posts each change to a mirror of its view. | One view under a lock, which every query would take. The mirror costs a copy of the stream positions per worker. |
| Connections between servers | Each worker opens its own. The handshake names the worker, and the acceptor hands the connection to one of its workers. | One per pair of hosts, which adds a thread wake-up on each side of every message. It was not measured. |
| Client connections | Packed on few workers, and moved when the load changes. | All workers in turn: at 3,300 queries/s per server, six workers would each send nearly every sub-request in a packet of its own. Bolt still does this, because its sessions cannot move. |
| Sequencer | A process of its own | A thread: every restart of a storage server would make a sequencer recover. A node that is given both roles runs the sequencer on its main loop. |

Inbound reads are spread over the workers by their sender, because those connections never move.
Shared-memory rings, polling and the division of CPUs were removed; commit 7546f01 has them.

## Measurements

`scripts/bench --scale 0.01 --seconds 4 --query-rate 40000 --event-rate 20000`, with TLS, three runs
of each in turn. Compilers saturated the 32-core host in 8 of the 12 runs, so the latencies mostly show
that load, and a starved process batches more and uses less CPU. No checked answer was wrong.

| Layout | Sub-requests per query | Server cores | p99, ms | Errors |
| --- | --- | --- | --- | --- |
| One shard per core: 24 storage processes, separate gateways | 3.8 | 7.4, 13.1, 10.0 | 199, 15, 55 | 1,002, 0, 0 |
| 6 servers with 3 workers | 1.9 | 6.1, 9.0, 6.1 | 201, 11, 197 | 726, 0, 1,039 |
| 3 servers with 7 workers | 1.0 | 5.4, 7.5, 5.6 | 201, 4.7, 266 | 2,377, 0, 3,549 |
| 3 servers without workers | 1.0 | 4.3, 3.4, 3.6 | 201, 201, 201 | 1,975, 2,537, 8,580 |

Only the middle runs of the first three rows are comparable: the host had idle cores. The 200 ms
figures are the queries' timeout.

On twelve 8-core virtual machines (idle round trip p50 2.8 ms), workers alone did not lower the p99:
36 to 41 ms, against 35 to 38 ms for release 0.1.0 with one process per host. Sequential trips and the
bytes of ingestion set it there.

On an idle 32-core machine at peak load, workers lower p99 from 5 to 9 ms to 3 to 4 ms, but raise the CPU per
query from about 85 to 195 µs; the cost of an event is unchanged (`docs/performance.md`). The likely cause is
that more threads and connections batch fewer messages per write and wake-up. No profile confirms that yet.

## What was wrong

A connection first had 20 ms to finish its requests before a move was abandoned. An overloaded
worker's requests take longer than that, so it could not shed load. The balancer also looked only at
CPU time, which a starved thread does not get. A move now has 1 s, and a loop that does not sleep
counts as saturated. The table predates both changes. One run each of 3 servers, before and after,
showed no gain from them: a p99 of 1.8 and 2.6 ms with 7.1 cores on an otherwise nearly idle host, and
201 and 324 ms on a saturated one. Why few processes do worse than many on a saturated host is open.
The candidates are a preempted thread that holds a partition's latch, and CPU shares per process.

## Compression between servers

The benchmark's records, in chunks of 100 KB:

| Codec | Log | A server's slices | Speed |
| --- | --- | --- | --- |
| LZ4 | 83% | 78% | 550 MB/s |
| Zstandard, level 1 | 59% | 55% | 250 to 330 MB/s |

Random hexadecimal ids have no repetitions for LZ4 to find; only entropy coding shrinks them.

Zstandard was built for frames of 2 KB to 1 MB on links with a round trip of 0.5 ms or more. On the
twelve machines, at 40,000 queries/s and 250,000 events/s, the p99 of successive runs was 36.9 ms
(on), 38.4 (off), 30.5 (on) and 26.9 (off). The hosts' noise exceeds any effect, so it was dropped.
The same holds for one worker (41.0 ms) and a write spacing of 400 µs (39.4 ms), against 31.5 ms with
the defaults, one run each on a larger graph.
