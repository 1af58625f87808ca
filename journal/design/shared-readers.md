# Shared readers

## Problem

A storage process had one thread, so a host needed many processes and almost every hop was a message.
With one server per host, any worker must read any local partition at a fixed epoch while later epochs
are applied, and apply must use more than one core.

All figures are from a 32-core host with a load average of 40 to 90. CPU times are more reliable than rates.

## The latch

Readers and the writer share each partition under a reader-writer latch (`base/shared_latch.h`).

| Latch | CPU per acquisition, 1 thread | 4 threads |
| --- | --- | --- |
| `std::shared_mutex` | 16 ns | 145 ns |
| One cache line per reader thread (chosen) | 8 ns | 9 ns |

- **A reader holds it for one row.** Holding every latch until the end of a slice is simpler, but the
  writer would then wait tens of microseconds for each partition and epoch, with new readers blocked.
- **The writer holds it for one step**, about 40 records.
- **The writer's wait has a timeout.** With strict writer preference, one preempted reader blocks the
  writer, the writer blocks the partition's other readers, and soon every worker waits. After 40 µs
  the writer admits readers again and turns to other partitions. It retries once that reader has left,
  with twice the timeout.
- **Latches need no order.** A subquery inside a scan holds two. A cycle would have to pass through a
  waiting writer, and that writer times out.

A preempted writer still blocks its partition's readers, and a preempted reader delays the epoch.
Copy-on-write with epoch-based reclamation would remove both. It was not built.

## Pins and replicas

Each reader publishes one number, the oldest epoch that it reads. It stores that before it latches, and
the writer loads it under the write latch before it releases versions. So the pin counts, or the reader
finds the epoch gone and refuses the read.

Each reader has its own copy of the replica directory, and a read keeps the copy that it started with.
No reference count is shared between readers, and a dropped replica lives until its last read ends.

## Parallel apply

[A pipeline](apply-pipeline.md) has since replaced this.

The main loop forks a round of about a millisecond over the partitions, takes part in it, and joins it.
Checkpoints, digests and reports therefore read partitions without latches, as before. The loop never
waits for a helper to start, so the simulator runs the same code on one thread. Maintenance gets as many
helpers as apply. Giving each partition its own writer thread would avoid the join, but every one of those
components would then need latches or messages.

One server with 30 partitions, random edge upserts with both halves local, WAL included:

| Events per epoch | Helpers | Events/s | Main loop CPU per event | Process CPU per event |
| --- | --- | --- | --- | --- |
| 1,250 | 0 | 300,000 to 370,000 | 2.4 to 3.1 µs | 2.8 to 3.7 µs |
| 1,250 | 3 | 400,000 to 930,000 | 1.0 to 1.4 µs | 3.4 to 3.9 µs |
| 5,000 | 0 | 340,000 to 390,000 | 2.5 to 2.7 µs | 2.8 to 3.1 µs |
| 5,000 | 3 | 490,000 to 1,180,000 | 0.8 to 1.1 µs | 2.6 to 3.3 µs |

The ranges cover three or four runs. A round waits for a helper that is preempted inside a step, which is
the probable cause of the low rates.

## Not improved

An empty epoch costs the main loop 190 µs for 30 partitions, including its wake-up and two messages.
No function of the apply path has more than 3% of the profile, so only skipping the partitions without
records would cut it. That needs an epoch table per server instead of one per partition.
Checkpoints are still written by the main loop alone.
