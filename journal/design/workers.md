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

Other servers' connections move too, so their reads run on the active workers.
Shared-memory rings, continuous polling and the division of CPUs were removed; commit 7546f01 has them.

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
bytes of ingestion set it there. Cubic instead of BBR gained nothing, in one run each.

## The tail on one machine

The targets, a p99 of 1 ms on 8 cores, are missed. All runs here use six servers, scale 0.25 and peak load on an otherwise
idle 32-core virtual machine. Each table is from another machine, and they differ by a factor of three, so compare only
within a table.

| Machine 1 | p99, ms | Server cores |
| --- | --- | --- |
| Reads spread over all three workers | 3.4, 2.9, 3.6 | 12.8, 12.3, 13.2 |
| Reads follow the active workers, usually one at 70 to 80% (d5e4bef; 120 µs per query, 20 per event) | 4.9, 3.6, 4.2 | 9.8, 10.1, 10.4 |
| The same with `batched_write_spacing_us = 0` | 4.7, 4.1, 3.8 | 10.1, 9.5, 10.3 |
| The same, polling for 300 µs (p50 0.5 ms; the balancer counted the polls as load) | 2.9, 3.7, 2.9 | 17.2 to 17.8 |

One polling worker with almost no events had a p99 of 1.07 ms, and 58 µs of work per query.

### Causes

Scheduler traces and a log of the iterations above 400 µs showed several.

- **Queueing.** A query passes through five or six iterations of two workers. On machine 2, one worker at 74% had a p99 of
  6.7 ms with almost no events, and 1.5 ms at a tenth of the rate. So the first guess, a stall on the write side, explains
  only a part. A second worker helps less than expected: each is still 70% busy, because it batches less.
- **Wake-ups.** With 19 CPUs idle, 58% of the waits for a CPU began on a busy one, with a p99 of 1.6 ms against 0.15 ms on
  an idle one. The workers ran for 4.6 cores and waited for 1.0. A real-time policy, which needs privileges, cut the p99
  from about 9 to between 3 and 6 ms.
- **Latches.** Waiting for a writer is 2 to 6% of a worker's samples, and a seventh to two fifths of its iterations above
  0.8 ms that were not preempted. Page faults are rare in them.
- **Handshakes.** A TLS handshake blocks a worker for 3 ms where the system's OpenSSL configuration selects P-384. The
  benchmark connects before it measures. Accepting on inactive workers would hide it, and was not built.

### Each change alone

The variants alternated every second. Each figure is the p99 of one second, in ms.

| Machine 2 | One worker | Cores | Two workers | Cores |
| --- | --- | --- | --- | --- |
| A helper of apply per 12 KB | 15.9, 14.7, 17.7 | 9.6 | 9.3, 10.2, 8.3 | 12.0 |
| At most one helper | 18.9, 15.1, 15.6 | 9.4 | | |
| **No helper**, as in the rows below | 9.2, 9.0, 11.7 | 9.3 | 7.2, 7.1, 4.4 | 11.8 |
| **Read slices** of 4,000 units instead of 20,000 | 5.8, 8.3, 5.1 | 9.5 | | |
| **Polling** for 50 µs | 5.1, 5.9, 6.9 | 9.6 | | |
| Polling for 300 µs | 6.1, 8.6, 8.1 | 10.7 | 3.0, 3.5, 3.1 | 15.4 |
| Write steps of a quarter of the length | 30.0, 17.2, 8.7 | 9.3 | | |
| Readers spin for 1 ms on a latch | 8.8, 42.0, 11.3 | 9.4 | | |
| Flushes within a long iteration | 16.6, 13.8, 6.5 | 9.6 | | |
| Twelve CPUs reserved for the workers (another run) | 8.7, 11.8, 5.4 | 9.2 | | |
| Each worker pinned to a CPU, beside an unpinned real-time driver (another run) | 15, 203, 266 | 8.2 | | |

### Decision

- While no later epoch waits, a server with workers wakes a helper per 96 KB, which is none at peak.
- A read's slice has 5,000 units.
- A worker polls for 100 µs before it sleeps, while its mean wait is below 200 µs. This replaced a setting.
- Workers are added from a utilization of 70% instead of 85%, not counting polls. This costs most of the extra cores.

Alternating runs of 3 to 6 s, a few seconds after a restart, without the oracle:

| Machine 3 | Before | After |
| --- | --- | --- |
| p50, ms | 1.15, 1.12, 0.98 | 0.64, 0.67, 0.58 |
| p99, ms | 11.8, 12.5, 9.5 | 7.2, 7.7, 6.4 |
| Failed queries | 23, 67, 0 | 0, 0, 0 |
| Server cores | 9.4, 10.0, 13.3 | 12.6, 12.9, 14.2 |
| Staleness p99, ms | 83, 87, 70 | 72, 82, 89 |
| Staleness p99 in the next run, with `--template all` | 21, 20, 31 | 29, 26, 28 |
| Workers' CPU time for 40,000 queries/s with `--template all`, over that for the mix | 0.90, 0.83, 0.69 | 0.77, 0.74, 0.71 |
| p99 at 100,000 and 150,000 queries/s, ms | 39, 201 | 41, 123 |
| Answers per second with 200,000 offered | 175,000 | 149,000 |

The lower p99 costs up to three cores and about 6 ms of staleness. The last row may be a loss too, but the host withheld
1.2 cores in its second run and 0.1 in the first. The queries of one request still make two sub-requests each.

The third runs include checkpoints, with which the six main loops use 3 to 4 cores instead of 1 to 3. In the first 25 s
after a load they were far from saturated. Later sweeps took 0.3 to 0.4 cores in all for 10 s. Neither is paced yet beyond
the sweeper's own schedule.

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
