# WRONG-150: a new leader forgot a gap of over 6.5 hours beside one slow clock and one stopped sequencer

**Found by** a model tester of the clocks. After a power cut of 8 hours, one sequencer's clock was back at the time of the cut, another was down, and the leader changed.
`timestamp()` was then 8 hours late without a label, expired edges were returned, and checkouts got a final 400. 0.3.0 has it too.

**Cause.** The log has the size of a gap only if that gives a read offset. Without one, a new leader took the majority's wall time, in which the stopped member votes for epoch time.

**Fix.** The new leader keeps such a gap unless the running voters exclude it, as a continuing leader does. It assumes only gaps that give no offset, so one wrong clock cannot move the read time.

**Rejected.** Logging the gap's size needs a new metadata key, and an entry whenever the clocks drift.

**Cost.** If the clocks were corrected during a change of the leader, while one sequencer is down and another's clock is wrong, the time stays unconfirmed until either is repaired.

**Test.** `NewLeaderKeepsAGapThatTheRunningVotersDoNotExclude`.
