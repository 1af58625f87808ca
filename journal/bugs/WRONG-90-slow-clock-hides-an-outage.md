# WRONG-90: with one slow clock, queries read 65 s in the past after an outage

**Found by** a model tester of disks and clocks. One sequencer's clock was an hour behind, the second was down for 65 s, and the third had rebooted.

**Cause.** The rebooted member has no vote until it joins, so the majority's time was the slower of the other two. It then took that time as its own.
The rule that prefers a verified clock which most wall clocks confirm applied only while a member was down.

**Fix.** It applies whenever a vote is missing.

**Rejected.** Applying it always would let two wrong clocks skip the delay of a step.

**Cost.** None.

**Tests.** `SlowClockDoesNotHideAnOutageFromARebootedMember` and `ClockConditionSimulation`, in which 12 of 41 seeds with a slow clock failed without the fix.
