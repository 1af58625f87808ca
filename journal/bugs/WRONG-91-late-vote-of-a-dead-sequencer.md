# WRONG-91: a dead sequencer's vote held epoch time 40 s back

**Found by** a model tester of disks and clocks. One clock was slow, the leader was paused for 40 s, and the third sequencer was killed early in that pause.

**Cause.** The paused member read the dead one's last updates 40 s late, and took them as current. It extrapolated that vote for ever, and beside the slow clock it was the median.
A member that falls silent while the group has no leader has a late vote too, because the vote starts from the last epoch.

**Fix.** For 300 ms after a silence, updates cannot set a peer's clock back, since they may be a backlog. While most voters run, a silent one votes for at least the time that a member
that was never heard gets: the last confirmed time, advanced by the monotonic clock. That is never a step, so [LOSS-6](LOSS-6-stopped-sequencer-clock.md) stays fixed.

**Rejected.** The newest epoch's time plus the time since its commit loses the commit latency at every epoch in which that vote decides.

**Cost.** None.

**Tests.** `UpdatesFromBeforeAPauseDoNotHoldTheTimeBack` and `ClockConditionSimulation`, in which 3 of 41 seeds with a slow clock failed without the fix.
