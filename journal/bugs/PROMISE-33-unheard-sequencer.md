# PROMISE-33: with one sequencer down and the leader restarted, one wrong clock stopped ingestion

**Found by** a model tester of the fix of LOSS-41.

**Cause.** The leader had no estimate for a voter that it had never heard. Of the two other clocks it took the earlier for the majority's, doubted epoch time, and refused events.

**Fix.** Such a voter counts with a reference time: the first time of the leader's process on which its `clock` file agreed with its wall clock or a confirmed epoch, advanced
by the uptime. The file holds no step that only this member has adopted, now also no backward one, and the reference follows no later step. The vote completes no
majority of known or verified clocks.

**Rejected.** Counting the voter at the last epoch's time ends the refusal, but epoch time then runs at half speed without being doubted. Extrapolating from
the last epoch would confirm a time that is late by the downtime.

**Tests.** `OneWrongClockChangesNothingIfTheLeaderNeverHeardTheThirdMember` failed before the fix. `ClockThatWasWrongBeforeTheRestartChangesNothing`
failed with a first version, whose file followed the member's own backward step.

**Cost.** If all clocks step back by under a minute, a restart during the catch-up begins that again.
