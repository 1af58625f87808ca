# Scheduling reads on a storage node

## Problem

One thread applies epochs and runs all reads. An analyst's scan or a backup must not delay checkout.

## Three levels

A read runs its first slice, 4,000 rows or edges, inside the message handler, with no pin and no copy.
If it needs more, it pins its epoch and gets one slice per loop iteration, and [more beside new reads](one-plan-per-checkout.md). After 32 slices, or from the
start if the gateway knows that the query is expensive, it shares one background slice per iteration
with compaction and checkpoints. Apply uses the middle level, so that it never waits behind a scan.

## Slicing was not enough

I expected slices of 0.2 ms to bound the delay. They do within one process. But a scan makes 60
processes runnable all the time on 32 cores, and the other processes then wait for the kernel's
scheduler. So while short reads arrive, the background now sleeps four times as long as each slice
took (`background_read_cpu_percent` 20). The slice is timed by the clock, so preemption lengthens the
pause. A node without short reads does not pause.

`scripts/bench-interference --scale 0.1 --partitions 60 --phase-seconds 4 --seconds 18`: 180 storage
processes at peak rates on an otherwise idle 32-core machine, three alternating runs. The runs with
pauses also wrote frequent checkpoints. p99 is the median of the one-second values; 201 is the timeout.

| Beside checkout | Setting | p99, ms | Failed queries | One operation, s |
| --- | --- | --- | --- | --- |
| Nothing | 100 | 157, 40, 28 | 5,222, 0, 0 | |
| Nothing | 20 | 31, 32, 33 | 0, 0, 0 | |
| Full scans, back to back | 100 | 201, 201, 201 | 40,590, 18,286, 12,199 | 0.16, 0.13, 0.13 |
| Full scans, back to back | 20 | 53, 43, 39 | 0, 0, 0 | 0.26, 0.23, 0.24 |
| A backup | 100 | 201, 52, 67 | 82,930, 143, 1,224 | 9.6, 6.4, 7.0 |
| A backup | 20 | 50, 30, 41 | 0, 0, 262 | 10.8, 10.3, 10.8 |

In the first run with 100, the host withheld CPU from the machine. The pauses remove the failures at
the price of scans that take 1.8 times as long. Scans still add 6 to 21 ms to a p99 that saturated
gateways had already put above its target.

## Changing sequencer without a gap

A node leaves a sequencer after 400 ms of silence, because an idle group commits only every 200 ms.
Reads reveal a paused one sooner: a read that has waited 20 ms for its epoch starts a trial
subscription at another member. The node switches only if that member is not behind, so a false alarm
costs one duplicate epoch. The same trial returns a node to its preferred member; switching blindly
would stall it for 400 ms on each attempt while that member is paused.

## Reads must not starve apply

With reads through shared memory, storage nodes saturate before the gateways do. At 320,000 queries/s
offered, an iteration served milliseconds of reads and then one 0.1 ms slice of apply, and staleness p99
reached 1.6 to 3.5 s in three runs. A slice now grows with the time that its epoch has waited, up to the
time that other work has just taken, and background tasks get an eighth of a long iteration. One run on
another machine then had a staleness p99 of 205 ms with 560,000 queries/s offered.
