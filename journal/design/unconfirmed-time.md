# Reading at an unconfirmed time

## Problem

Since [LOSS-7](../bugs/LOSS-7-large-clock-steps.md), a power cut of 65 s with a TTL of 30 minutes made every query with `datetime()` fail until an
operator confirmed the time. A stress test by a model found it; 0.2.0 had answered 0.5 s after the start. Scoring must resume after up to six hours
without power, and a shared time server that is two hours ahead must destroy no edge. After a reboot, both give the cluster the same inputs.
So whatever it does by itself must be reversible.

## Options

Only the last was built. The others were rejected by argument.

| Option | Result |
| --- | --- |
| Raise the step limit to six hours | The wrong time server removes every edge with a TTL under two hours. |
| Answer at the lagging epoch time | After a real gap, "in the last minute" covers hours, and `at <= datetime()` excludes every new event. |
| Slew epoch time toward the clocks | At 1%, six hours take 25 days, and a time server that stays wrong for a day takes 14 minutes from a TTL of 30. |
| Take the events' timestamps as evidence | Producers may share the time server. |
| Use each gateway's wall clock | Two reads of one epoch would differ. |
| Shift only `datetime()` | A query that relies on a TTL as its window would count edges that expired hours ago. |
| **Log an offset, which queries add for `datetime()` and for the TTL filter** | Chosen |

The offset is the value of the existing metadata key, and the gateway sends it in the header of each sub-request. Apply, the sweep, checkpoints, digests
and backups never see it, so it cannot destroy anything or make replicas diverge. It only narrows the TTL filter, so a query never needs a swept row.
An absolute time in every epoch would have made no epoch empty, and a gateway shares one age among empty epochs.

`epoch_time` cannot both equal `datetime()` and increase across a correction. It stays monotonic, and the reply has the other time in a field of its own.

## Cases that changed the design

- A silent member votes for epoch time ([LOSS-6](../bugs/LOSS-6-stopped-sequencer-clock.md)). A leader that heard no clock for a second therefore saw no gap,
  and marked the lagging time as confirmed for the next 32 s. So did one stopped member with one slow clock. While the time is unconfirmed, the leader now
  keeps its estimate of the clocks, clamped to the range that the running members leave for the majority's time.
- Gaps add up until someone confirms, so a limit on the offset would fail the second of two power cuts of four hours. The limit applies to each increase.
  In the first version, a leader that was still replaying its log took an offset from before a confirmation as the base, and accepted seven hours for good.
  Only a leader that has applied all earlier entries now records the base.
- A step in a running cluster gets the same rule as a reboot. The monotonic clocks speak against it, but they do so too after a pause of the virtual machines.
- No query fails any more, so nobody would notice the state. It has an alert.
- Without a leader, the status compared the clocks with the last applied epoch, and reported the downtime as skew. A member that has not measured the
  downtime now compares the clocks with each other.

**Tests.** `UnconfirmedTimeTest`, `TimeOffsetTest` and `test_queries_follow_clocks_that_are_hours_ahead_and_their_correction`.

## What remains

- While the time server is ahead, windows and TTLs hide recent edges. The reply is labelled, and the edges return with the correction.
- Until the confirmation, edges stay in memory for their TTL plus the gap: 13 times as long for 30 minutes and six hours. Ingestion is throttled if memory runs out.
- An upsert of an edge that has expired only by the clocks [keeps the edge's other properties](../bugs/R10-upsert-of-a-hidden-edge.md).
- A suppression from a gap can [end late](../bugs/R11-suppression-ends-late.md).
- An error within the step limit is still adopted [after a reboot of most sequencers](../bugs/R2-small-clock-step-removes-edges.md).
