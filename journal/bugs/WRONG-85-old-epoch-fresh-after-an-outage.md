# WRONG-85: when an outage ended, the epoch from before it had the age 0

**Found by** a model tester of recorded histories. After 8 s without a majority of the sequencers, queries with `max_staleness_ms` 1000 got a `datetime()` that was 8 s late, and an expired edge.

**Cause.** A gateway gave the closed epoch the age of any later empty one, so that an idle log delays no query. But time is part of an answer, and a new leader's first epoch is empty.
A leader that stayed in office had a second form of it: after its pause, it confirmed its last epoch before it sealed the next. [WRONG-57](WRONG-57-stalled-log-is-fresh.md) had covered only epochs that were already sealed.

**Fix.** Two epochs share an age only if their times are within 250 ms. A leader that has sealed nothing for 1 s answers no probe, and every waiting probe then names the next epoch or a later one.

**Rejected.** Adding the difference of the timestamps to the age would make every idle epoch 50 ms old, and `max_staleness_ms: 0` could not be met.

**Cost.** After an outage, a bounded query waits for one more commit. No format changes.

**Tests.** `EpochFromBeforeAnOutageDoesNotShareTheAgeOfAnEmptyOne`, `ProbeConfirmsNoEpochFromBeforeThePause` and `ClockConditionSimulation`.
