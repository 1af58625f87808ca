# Waiting for a core: staggered epochs and short time slices

## Problem

On 180 storage processes and 32 cores, query p50 was under 3 ms but p99 was 12 to 15 ms, with the
storage cores far from saturated. Every 36 ms all 180 processes receive an epoch at the same moment.
Each needs about 1 ms to apply and sync it, and nine or ten share a core. So for about 10 ms of every
36, a read queues in the kernel behind other processes' work. Slicing the work inside a process
(read-scheduling.md) cannot help a process that has no core.

## Options

| Option | Idea |
| --- | --- |
| **Staggered delivery** | Sequencers deliver an epoch partition by partition, over 100 µs for each storage server on the fullest host: 18 ms here, and nothing with one server per host. |
| **Short time slices** | The loop's thread asks the scheduler for 200 µs slices with `sched_setattr`. Its share of the CPU is unchanged, and it needs no privilege. |
| **Batch workers** | Compute and bulk threads use `SCHED_BATCH` and the default slice, so they do not inherit the loop's. The log thread does inherit it, because closing waits for its syncs. |
| Delay closing until the third replica has applied | Not built. At most 0.03% of reads found their replica behind. |
| A shorter epoch interval | Not tried again. Bursts shrink, but each epoch costs a sync per process (epoch-protocol.md). |

## Measurements

The machine was too busy for the full cluster, so these runs use a quarter of it: 15 partitions × 3
as 45 processes on 5 cores, 2 gateways on a core each, scale 0.025, 10,000 queries/s and 62,500
events/s. Both per-server intervals were multiplied by four, to keep the 36 ms epoch and the 18 ms
spread. The cluster had a high scheduling weight against the other work. Without the changes,
the model has the full cluster's p99. Each cell has two runs of 4 s, taken in turn, each after a restart.

| Time slice | Spread | p50, ms | p99, ms | Staleness p99, ms |
| --- | --- | --- | --- | --- |
| Default | None | 1.3, 1.3 | 12.9, 12.2 | 52, 53 |
| Default | 23 ms | 1.1, 1.1 | 10.2, 10.0 | 80, 66 |
| Default, batch workers | 23 ms | 1.4, 1.2 | 11.0, 9.6 | 68, 65 |
| 2,000 µs | None | 1.2, 0.9 | 10.2, 9.7 | 53, 62 |
| 200 µs | None | 0.9, 1.0 | 10.2, 10.5 | 53, 53 |
| 2,000 µs | 18 ms | 1.1, 1.2 | 7.9, 7.3 | 60, 62 |
| 500 µs | 18 ms | 0.9, 1.0 | 5.4, 6.6 | 60, 60 |
| **200 µs** | **18 ms** | 0.9, 0.9 | 4.7, 3.8 | 59, 58 |
| 100 µs | 18 ms | 1.0, 0.9 | 5.4, 4.8 | 68, 60 |

All rows use Unix-domain sockets (local-transport.md), and the last six use batch workers. The
2,000 µs rows are the control: that slice is just short enough to preempt the machine's other work,
which a quiet machine would not have. So the model predicts a gain from 10 ms to about 4.5 ms.

The two mechanisms need each other. Short slices alone gain nothing, presumably because a core with
nine busy processes is slow however it is divided. Staggering alone gains a quarter. Batch workers
showed no gain of their own. The price is about 6 ms of staleness and up to 10% more storage CPU.

## At full size the tail gains much less

60 partitions × 3, scale 0.1, 40,000 queries/s and 250,000 events/s, pinned by `scripts/bench`, with
other work on the machine. "Off" disables staggering, the time slice and Unix-domain sockets together.
Each cell has two runs of 4 s, taken in turn, each right after a restart.

| | p50, ms | p99, ms | Staleness p99, ms | Gateway cores |
| --- | --- | --- | --- | --- |
| 180 processes, 9 gateways, off | 3.1, 5.8 | 14.3, 27.4 | 73, 107 | 7.5, 6.2 |
| The same, on | 1.9, 2.8 | 12.7, 14.7 | 70, 73 | 6.4, 6.8 |
| 12 processes, 6 gateways, off | 0.9, 1.2 | 8.6, 9.7 | 33, 31 | 4.1, 3.9 |
| The same, on | 0.6, 1.1 | 3.3, 7.0 | 24, 29 | 3.7, 3.8 |

Every pair improved, but neither layout met its target of 10 or 3 ms, and the model's 4.5 ms did not
carry over to 180 processes. The cause is not known. The model has fewer sub-requests per query (4.6
against 6), a quarter of the syncs on the disk, and priority over other work. Some of the gain here
may also be preemption of that other work. A scheduler trace of the slowest reads is the next step.

## Details

- The delay follows the partition, not the server, so the replicas of a partition advance together.
  Otherwise an epoch would close on two replicas while reads wait at the third.
- An epoch that is already closed is never delayed, and neither is one that follows an empty epoch,
  so a lone write is acknowledged as quickly as before.
- The simulation puts all servers on one host and draws a spacing of up to 3 ms.
- Kernels before 6.12 ignore the slice, and get the gain of staggering only.

## Pinning in the product

Polling needs a fixed CPU for each loop ([shared-memory-reads](shared-memory-reads.md)), so the
benchmark's pinning became the setting `pin_threads`. Each node derives its CPU from the configuration,
so a restarted node returns to it without a launcher's help.

- Worker threads and sequencers share separate CPUs. On a loop's CPU, a worker held it for 2 to 4 ms
  at a time. `pthread_setattr_default_np` confines the threads of libraries too.
- The log thread stays on its loop's CPU: its work is short, and waking it there needs no interrupt.
- Assigning storage nodes strictly in turn would put all first replicas on a third of 18 CPUs, so the
  assignment shifts by one after each full cycle.
