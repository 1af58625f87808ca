# A standby thread takes over a stalled worker

## Problem

When each thread of six combined servers was stopped for a tenth of the time, 5 to 50 ms at once, the p99 was 13 to 16 times the quiet one.
A trace showed that 84 to 100% of the slowest 1% waited for their own gateway's worker, about half of them unread in its socket. No hedge helps them, because the stalled worker would have to send it.

## The limit

A worker's state is consistent only between iterations. So a stall that begins during an iteration delays the requests in that worker, whatever other threads do, and one that begins during a wait need delay nothing.
So the gain falls with the worker's utilization. A [late wake-up](late-wake-ups.md) always begins during a wait.

## Design

The loop moves, and not its connections (`io/loop_thread_pool.h`). A loop has no owner while it waits: the waiting thread collects events on its own stack, and then claims the loop with one compare-and-swap.
Two standby threads per process look at each loaded loop every millisecond, or every 5 ms on a quiet host. If it has events, posted tasks or a due timer, and the same wait still lasts 200 µs later, a standby makes that compare-and-swap instead.
The stalled thread later fails its own, drops its events, which are level-triggered, and becomes a standby.

TLS state, the order of pipelined requests, sessions, running queries, other servers' reads and hedge timers all belong to the loop, so none of them changed.

| Option | Result |
| --- | --- |
| **Take over the whole loop** | Below |
| Another worker takes unread connections | Not built. It covers neither running queries nor their replies and hedges. It needs a lock for each connection, and the target's plan cache is cold. It alone would also cover new requests during a stall inside an iteration. |
| Keep two workers active | Worse in all three conditions, in one run each: p99 8.7 against 2.4 ms quiet, 7.3 against 1.8 with late wake-ups, and 24 against 7.2 with stalls. Twelve polling workers left only one or two of 16 CPUs idle, so a larger host may differ. |
| Two threads wait on each loop | Not built. Every message would wake two threads. |

Four things depended on the thread:

- The vector evaluator's memo is thread-local, and its entries are valid for one generation. A generation of one thread could have matched another query's entry on the next thread. Each thread now has its own range. This was found by reading, and no test provokes it.
- The balancer's CPU time and the count of latch sleeps now belong to the loop.
- A thread binds the loop's jemalloc arena, so standbys add no huge-page arenas.
- The wake-up descriptor is edge-triggered. A displaced thread may have consumed its edge, so it signals it again.

The simulation has no threads for workers, and so no takeovers. `loop_thread_pool_test.cc` lets three threads compete for a loop, and `test_workers.py` stops a worker with ptrace; both ran under ThreadSanitizer.

## Measurements

All are from a shared machine, on 16 CPUs of their own: the production profile at scale 0.03, six servers with three workers, TLS and a polling driver. A temporary switch changed the variant between runs of 2 or 3 s. No checked answer was wrong.

One run each at 15,000 queries/s and 20,000 events/s, before [the new hedges](slow-machines.md), with at most 0.05 stolen cores:

| p99, ms | Neither | Takeovers | Polling | Both |
| --- | --- | --- | --- | --- |
| Quiet | 2.7 | 3.8 | 4.1 | 2.4 |
| Modelled late wake-ups | 9.6 | 5.5 | 2.0 | 1.8 |
| Stalled threads | 47 | 9.0 | 22 | 7.2 |

**Later runs gained much less, and show a cost on a quiet host.** They had the new hedges in both variants, at most 0.01 stolen cores, and compilers on the other 16 CPUs. In the two logs that were read, workers were about 70 to 80% busy.

| p99 of three runs, ms | Neither | Both | Takeovers alone |
| --- | --- | --- | --- |
| 15,000 queries/s, quiet | 4.6, 3.6, 3.1 | 6.7, 4.1, 4.7 | |
| The same, stalled threads | 9.7, 22, 26 | 13, 31, 10 | |
| 20,000 queries/s and 40,000 events/s, quiet | 20, 12, 5.6 | 12, 12, 18 | 28, 15, 21 |
| The same, with the [first polling rule](late-wake-ups.md#design) | 8.8, 12, 13 | 18, 21, 22 | |
| The same, with that rule and stalled threads | 42, 32, 40 | 35, 21, 28 | |

The quiet runs at 15,000 queries/s used 0.1 to 0.4 more cores. The cause of their higher p99 was not traced; the standbys' 12,000 wake-ups a second may preempt busy workers.
A variant that checks every 5 ms until it sees a stall or late wake-ups was built, and adopted after [a comparison on an idle machine](limits-after-speed-changes.md#switching-each-mechanism-off).

### Saturated CPUs

With checks every millisecond on saturated CPUs, the standbys cost about 0.1 cores per server and gained nothing:

| Beside | p99 without, ms | With | Server cores without; with |
| --- | --- | --- | --- |
| A spinning process on each of 8 CPUs; four servers | 31, 47, 34 | 50, 32, 27 | 1.7; 1.9 to 2.3 |
| Compilers on all of 16 CPUs; three servers | 38, 30, 22 | 51, 42, 40 | 1.1 to 1.3; 1.5 |

So they check every 25 ms while less than a quarter of a CPU is spare. Beside the compilers, that variant was worse in three of four pairs in which it ran second, and better in all seven in which it ran first. The order or the noise decides, and the second row above may be no loss either.
In those seven pairs, with up to 7 stolen cores, the servers used 0.2 to 0.8 more cores.

Under a CPU quota even those checks cost answers, so they [pause while the process is throttled](../bugs/PROMISE-526-fewer-answers-under-a-cpu-quota.md).

## What stands in the way

Stalls that begin inside an iteration. With takeovers the p99.9 under stalls stays at 45 to 48 ms, the length of a stall. The p99 is low only while fewer than 1% of the queries meet one, and it did return in the later runs, at a higher utilization. The target of five times the quiet p99 was met in only some runs.
A client's repeat on another gateway is the only remedy for a request that the stalled thread has begun. Servers without workers, and workers below 100 requests a second, have no takeovers.
