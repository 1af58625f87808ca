# LOSS-42: a sequencer with a corrected clock voted for its former step

**Found by** a model tester of the fix of LOSS-6. The stopped sequencer of that bug was started again while a second clock was ahead.
Epoch time jumped by the step, although at no time more than one clock was wrong.

**Cause.** The member restored the offset that it alone had adopted, and kept it until the correction had persisted.

**Fix.** The `clock` file holds only an offset that epoch time has reached. While a member's wall clock is behind its filtered time, it votes for
the later of that offset and the wall clock. A brief step backward of all clocks therefore still has no effect.

**Test.** `ClockTest.MemberWithACorrectedClockDoesNotVoteForItsFormerStep`, with a restart and with a pause.
