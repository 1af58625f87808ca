# One memory budget per process

## Problem

Eleven loops turned the process's limits into an allowance. HTTP, Bolt, ingestion, queries, the leader and storage each took a share of the same free bytes, with divisors of 4, 6 and 8.
Ten bodies that each needed all available memory passed the same check. Three consumers built their own `LinuxMemoryMonitor`, and Kafka sources ignored the limit.

## Options

Only the third was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| Count every byte against a fixed pool, like DuckDB's `BufferPool` | It misses other processes in the cgroup, the heap's free pages and librdkafka. Every estimate would have to be an upper bound. |
| Measure, and subtract every reservation | An allocated reservation counts twice. A throttled request would then take the headroom for which it waits. |
| Measure, and subtract only what is not allocated yet | Chosen |

## Design

A `MemoryReservation` belongs to a named consumer. Its **promised** bytes are subtracted from every measurement, also in the reports to the leader. Its **held** bytes are allocated;
they determine the consumer's queue limit, and its rank in errors and in the metric. The floors of `MemoryPriority` are the former thresholds.

| Consumer | Promise | Held |
| --- | --- | --- |
| HTTP and Bolt | None | Partial input; unread results |
| Ingestion | 4 times a body of 256 KiB or more, until it is parsed | Bodies and submissions |
| Bulk runs | 6 times the run, until it is split. A second run must leave 9/8 of the reserve. | The run |
| Queries | A growth above 4 MiB, for 100 to 200 ms | Not counted |
| Kafka sources | None | The capacity of the buffers, chosen when the source starts |
| Leader, relay | 3 or 2 times a batch, only during the check | Waiting batches |
| Sequencer | None | Caches, streams' states |
| Storage | A checkpoint's batch, while it loads | The graph, without its indexes |

Steps of apply, maintenance and bulk builds only take credit, as they did from `MemoryGuard`. A query thread takes credit in blocks of 4 MiB, so a small query touches no shared counter.
All queues have one limit, a sixth of the memory that is available without them. That was the ingester's rule; the leader's queue had a quarter.
The sequencer's caches and the streams' hashes keep their sixteenth of the limit, since they must not vary with the available memory.

The minimum at a start is compared with the limit, not with the available memory, so that a node restarts on a full host.

## What failed

- **Credit alone, without a periodic sample in gateways.** A limit that was lowered at run time went unnoticed for 256 MiB of credit, and both cases of `test_bolt_input_stays_within_the_memory_limit` ended the gateway.
  `HeadroomReporter` now measures every 250 ms.
- **A strict reservation for each batch of a checkpoint.** It lost the rule that a step of up to 1 MiB runs whenever any room is left, and two recovery tests waited forever.

## Checks

The simulation's fault `limit_memory` reaches the budget of every role. After each run, all consumers without lasting state must return to zero, and the budget's destructor checks all of them whenever a process ends.
The HTTP and Bolt servers and the growth of queries are not simulated.

`test_cgroup_memory.py` runs the random workload, plus bursts of 12 large queries and requests, with each node in its own cgroup (192 MiB for a sequencer, 320 MiB for a gateway with storage) and on its own 640 MiB of ext4.
A tmpfs would count towards the cgroup. Seeds 0 to 19 passed under cgroup v1, without an OOM kill; v2 was not run. The effect on query latency was not measured.
