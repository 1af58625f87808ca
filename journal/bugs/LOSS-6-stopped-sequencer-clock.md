# LOSS-6: a stopped sequencer kept voting for its wrong time

**Found by** a model tester of recorded histories. One sequencer's clock was two days ahead, without
effect, and it was stopped. Later a second clock was ahead, and edges expired for good, although at no time
more than one clock was wrong.

**Cause.** The leader extrapolated a silent member's last reported time without a limit, and counted it in the majority.

**Fix.** A member that has been silent for a second votes for at most the epoch time of its last message,
plus the time since. It keeps time moving when another clock is behind, and can never complete a majority for a step.

**Rejected.** Capping the vote at the leader's own time, as the report suggested, fails if the second wrong
clock is the leader's. The test uses that case.

**Test.** `ClockTest.StoppedMemberDoesNotVoteForItsStep`. Its step is 55 s, because since
[LOSS-7](LOSS-7-large-clock-steps.md) no member adopts a large one.

**Cost.** While one of three members is down, a correct step needs both remaining clocks.
