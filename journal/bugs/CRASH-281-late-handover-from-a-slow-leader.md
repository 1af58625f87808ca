# CRASH-281: staleness approaches 2 s before a slow leader hands over

**Found by** the [second run at full size](../design/time-table-after-speed-changes.md), once.

**Symptom.** At peak load and without an injected fault, each second's staleness p99 was 0.6 to 1.9 s for 6 s. The leader handed over 5 s after the rise began, when it reached a majority in 95 ms and its successor in 3.7 ms.
Under the next leader it was 1.2 s for 2 s, until that one handed over too. These episodes set the phase's p99 of 1,589 ms (target 500); the median second had 186 ms.

**Cause.** The leader's host. The first lost 0.8 to 1.7 cores in those 5 s, and the second about one core for 4 s. Each handover ended its episode, but came only after 4 to 5 s.

**Status.** Open. The rules for a handover need entries that are 250 ms late, or 4 to 6 s in which even the shortest delay is long; a starved leader is fast at times.
No fix was tried: a rule on the mean round trip also fires when the leader's own load is the cause, and the simulator, which has no CPU time, cannot tell the two apart.

**Test.** `HandoverTest.StarvedLeaderHandsOverWithinThreeSeconds`, an expected failure in the simulation, shows the late handover but not the staleness.
