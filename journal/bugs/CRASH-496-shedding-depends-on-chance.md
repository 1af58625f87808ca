# CRASH-496: load shedding gave up during timeouts, and started after a short burst

**Found by** a model that reviewed two unit tests, which passed with only some seeds ([CRASH-300](CRASH-300-shedding-outlasts-a-fault.md)). The tests were right. Release 0.3.0 has no load shedding.

| Symptom on the queueing model | Cause | Fix |
| --- | --- | --- |
| In an overload with timeouts and no refusals, most answers stayed late for up to 6 s. | Statements from before the limit timed out after its start. That counted as throughput lost to the limit, which was relaxed and lifted. | For 500 ms after the start, a window in which most statements time out tightens the limit. |
| A burst of 30 ms started the limit, which then refused requests at half the capacity for about 0.6 s. | The burst spanned two windows, and its queue drained in a third. The failure ratio was the mean of the three. | The last window must have two failures itself. |

**Rejected.** Tightening on timeouts at any time would keep the limit on a network that itself causes them (by argument). With one failure instead of two, 4 of 300 seeds still started it.

**Failures in 1,000 seeds** of each `LoadShedderTest`, with unchanged loads and bounds:

| Test | Before | After |
| --- | --- | --- |
| `TimeoutsAloneActivateTheLimit` | 398 | 1 |
| `BurstsAndStallsDoNotActivateTheLimit` | 686 | 1 |
| `LimitEndsWithTheFaultThatActivatedIt` | 51 | 2 |
| `FollowsAChangeOfTheCapacity` | 175 | 175 |
| `StopsSoonAfterTheOverload` | 52 | 46 |
| `SlowServerKeepsItsThroughput` | 44 | 44 |
| `LimitThatLowersTheThroughputIsLifted` | 4 | 3 |
| `AnswersMostOfTheCapacityEarlyUnderOverload` | 0 | 2 |
| `SlowNetworkDoesNotActivateTheLimit` | 2 | 2 |

The rows from the fourth on still depend on their one seed, and were not examined. The fourth lowers the capacity to exactly the 80% at which the limit is relaxed.

**Cost.** The model also ran 72 combinations of distance, rate, queue and a fault of 0.4 to 3 s, with ten seeds each. The failures after the fault amounted to 0.2 to 1.9 s of the load before, and 0.2 to 2.0 s after.
They rose most after a fault of 0.4 s with storage 30 ms away: from 1.1 to 2.0 s. The fix was not measured on real processes.

**Tests.** The first three tests are now `SeededLoadShedderTest`, with the seeds 1 to 30.
