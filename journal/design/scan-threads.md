# Long reads on idle cores

## Problem

Long scans shared a fifth of one worker while the others idled ([CRASH-114](../bugs/CRASH-114-long-scans-beside-idle-cores.md)). The [pauses](read-scheduling.md) protect short reads on a busy machine, but applied on an idle one too.
The limit is the idle cores. The set-up of all figures is that of [the writer's turns](writer-turns.md), on a shared machine.

## Options

| Option | Verdict |
| --- | --- |
| No pauses while the worker is idle | Not built. Every short read would meet a slice, and one gateway's scans would still have one core. |
| Hand the read to an idle worker | Not built. A server without a gateway spreads its short reads over all workers, so none is idle. |
| Threads of the idle scheduling class | Not built. One that is preempted under a latch would stop the writer for as long as the machine is busy. |
| Move the running execution to a pool | Impossible: its values share reference counts, which are not atomic, with the worker's cached plan. |
| **Restart it on a pool, with a plan of its own** | Chosen. |

## Design

- A read is long after 128 slices, or after 50 ms. It restarts once it has waited for as long as it has run, so a lone scan on an idle server loses nothing. Its pin, deadline, cancellation and reply stay on its worker.
- A task runs for up to 2 ms. A server runs about as many at once as it has workers, and each worker from one to four.
- A thread compares its CPU time with the elapsed time, and pauses for 16 times the loss, down to `background_read_cpu_percent`. That covers other processes, a cgroup's quota and, where the kernel accounts it, the hypervisor.
- While the threads are at that minimum, only reads beyond 512 slices restart.

## Result

Twelve clients sum a million edges, beside 20,000 updates/s.

| Code | Scans/s | Median scan, ms | Short p99 on the hub, ms | Cores |
| --- | --- | --- | --- | --- |
| Before | 20; 22 | 710; 608 | 0.77; 0.62 | 1.1; 1.2 |
| The writer's turns alone | 23 | 569 | 0.75 | 1.2 |
| With scan threads | 141; 136; 133 | 85; 87; 87 | 0.81; 0.92; 0.79 | 2.6 to 2.8 |
| Final | 142; 127 | 83; 94 | 0.77; 1.35 | 2.7 |

Scans of 50,000 edges with a costly predicate gain nothing, since their frequent arrivals had kept several workers active. They reached 11 to 16 a second with a restart after 10 ms, and 9 to 10 after 50 ms; the old code had 6 to 18.
The 10 ms [probably cost checkouts](writer-turns.md#wrong-guess-that-every-slow-reader-should-start-a-turn) their p99.

## What failed

With two servers of four workers on the 8 CPUs, the first version had 240 scans/s against 353, and a short p99 of 11 ms against 3, in one run each. Its restarts repeated much of each read although no core was idle,
and the threads of a worker without short reads never paused. With both changed, two pairs had 276 against 252 and 120 against 146, on a host too noisy to confirm the repair.

## What stands in the way

- One read uses one core. Five million edges with a predicate of 3.6 µs take 18 s.
- A restart repeats up to 128 slices. A plan that the read owned from its start would avoid that.
- Exports, reads with a payload above 16 KiB or a text above 8 KiB, reads that fill a page sooner, and all reads of a server without workers stay on their event loop.
