# PROMISE-454: load shedding refused the bursts of a CPU quota

**Found by** a model tester of the core. [Load shedding](../design/load-shedding.md) caused it; 0.3.0 does not have it.

**Symptom.** Near its CPU quota, a gateway refused three times as many requests as 0.3.0, which answered them within their timeout.

**Cause.** A throttled process stops in each period of 100 ms, and then has a burst of work. The pause made each window slow, so the limit started and refused most of each burst. A temporary switch confirmed it; see the table.

**Fix.** A window is no overload if no statement ended for a tenth of the timeout and for 12 mean intervals between admitted requests, unless an eighth of the statements timed out.
That covers a quota on the gateway and on storage. The timeouts include those of statements that have left their slot at a silent partition.

**Measurements.** Four clusters side by side on a shared machine, with one worker per server, and Poisson arrivals of requests with 16 queries. Each row is one run of 7 to 10 s. Failed or late requests:

| Quota, CPUs | Requests/s; timeout | 0.3.0 | Before | Shedding off | After |
| --- | --- | --- | --- | --- | --- |
| Gateway, 0.24 | 1,500; 100 ms | 0.5% | 12.5% | 3.6% | 4.2% |
| Gateway, 0.21 | 1,500; 100 ms | 5.0% | 15.6% | 8.7% | 8.5% |
| Gateway, 0.18 | 1,500; 100 ms | 6.7% | 27.0% | 12.3% | 15.5% |
| Gateway, 0.18 | 1,500; 200 ms | 5.0% | 15.5% | 10.4% | 15.6% |
| Storage, 0.10 | 2,000; 200 ms | 0.0% | 0.6% | 1.4% | 0.5% |
| Storage, 0.09 | 2,000; 200 ms | 0.0% | 5.5% | 0.0% | 0.0% |
| Storage, 0.08 | 2,000; 200 ms | 5.4% | 9.4% | 27.9% | 11.9% |

In two more clusters with a trace, the limit was never active during the first four rows. Those two differed from each other by up to 8 percentage points.
The remaining difference from 0.3.0 has another cause: [PROMISE-526](PROMISE-526-fewer-answers-under-a-cpu-quota.md). A storage node far above its quota is [CRASH-525](CRASH-525-throttled-storage-answers-nothing.md).

At twice the capacity, without a quota: three servers on one CPU, 10,000 requests/s with a timeout of 200 ms, three runs with rotated CPUs.

| | Answered per second | Of those, within 50 ms |
| --- | --- | --- |
| 0.3.0 | 4,894; 5,238; 3,224 | 4,732; 5,143; 2,856 |
| Before | 4,575; 4,309; 4,522 | 4,573; 4,178; 4,491 |
| After | 5,009; 4,911; 5,061 | 4,956; 4,745; 5,006 |

A trace showed that the limit still applies there. Version 0.3.0 also answers most of this load early, so it shows little of shedding's gain. The checkout benchmark of the design page was not repeated.

| Rejected | Result |
| --- | --- |
| Starting at a quarter of failures, and relaxing below 95% of the throughput | 22% failed at 0.20 CPUs, against 13% without shedding |
| Gaps between arrivals | They miss a quota on storage: 8% failed at 0.09 CPUs, against 1 to 4% without shedding |
| Gaps from a twentieth of the timeout | Random service times reach that. `FollowsAChangeOfTheCapacity` failed with 46 to 55 of 300 seeds instead of 43, among them its own. |
| Treating a bursty window as not slow | A failed trial lost its backoff. `LimitThatLowersTheThroughputIsLifted` failed with 234 of 300 seeds. |
| No shedding | CRASH-525 was worse in several runs |

**Cost.** Under a CPU quota, or on a host that stops a server as long in most windows, shedding starts only with timeouts. Until then the answers are as late as in 0.3.0.
In a steady overload the limit can still cost a fifth of the throughput.

**Tests.** The five `SeededLoadShedderTest` cases with `CpuQuota` in their names. Three fail with all 30 seeds without the rule; the other two check that timeouts override it.
Over 300 seeds, the older tests of the model fail as often as before, except one more failure of `AnswersMostOfTheCapacityEarlyUnderOverload`.
