# PROMISE-526: at its CPU quota, a gateway answers fewer requests than 0.3.0

**Found by** the model that fixed [PROMISE-454](PROMISE-454-shedding-under-a-cpu-quota.md), whose table has the set-up.

**Symptom.** With quotas of 0.18 to 0.24 CPUs, 4 to 16% of the requests failed, against 0.5 to 7% in 0.3.0, mostly with `THROTTLED`.

**Cause.** The [standby threads](../design/loop-takeover.md). A quota stops them too, so they cannot help, and their checks and takeovers count against it. With a temporary switch that left them asleep, the gateway answered 1,324 requests/s, against 1,311 in 0.3.0.
A switch for the delay probes changed little: 1,065 without them, and 1,061 with them.

The load script also moved the running server into its cgroup. `SpareCpuMeter` had listed the cgroups only at the start, so it missed that quota, and the standbys woke several times as often.

**Fix.** While `nr_throttled` of one of the process's cgroups rises, the standbys take over nothing, and wake only for their sample every 250 ms. Each sample lists the cgroups again.

**Measurements.** Two clusters of each build side by side on a loaded shared machine, with one worker, and 1,500 requests/s of 16 queries with a timeout of 100 ms. The gateway started in its cgroup (version 1). Means of runs of 4 s:

| | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| Answers/s at 0.18 CPUs, 12 runs | 1,233; 1,250 | 1,111; 1,156 | 1,197; 1,217 |
| Gateway's CPUs without a quota, 3 runs | 0.35; 0.36 | 0.38; 0.37 | 0.37; 0.39 |

An earlier series of 8 runs had 1,251, 1,102 and 1,152; with the moved process, 1,219 after the fix. At 0.24 CPUs it had 1,450, 1,400 and 1,422.

**Rejected.** Only following the process to its new cgroup, which gives a check every 25 ms: 1,208 answers/s, against 1,214 before.

**Cost.** A throttled process has no takeovers. About 3% fewer answers than in 0.3.0 remain; the main loop takes about 2% more of the quota, which was not traced.

**Tests.** `SpareCpuMeterTest.ReportsThrottlingOnlyForTheLastInterval` and `FollowsTheProcessToAnotherCgroup`. The pause itself needs a real cgroup and has no test. In the runs above, a standby woke about 25 times in 4 s, instead of several hundred.
