# PROMISE-33: with one sequencer down and the leader restarted, one wrong clock stops ingestion (open)

**Found by** a model tester of the fix of LOSS-41.

**Cause.** The leader has no estimate for a voter that it has never heard. Of the two other clocks it takes the earlier for the majority's, doubts epoch time, and refuses events.

**Rejected.** Counting the unheard voter at the last epoch's time ends the refusal, but epoch time then runs at half speed without being doubted. A fix has to extrapolate that vote.

**Test.** `tests/known_bugs/history/one_wrong_clock_stops_ingestion.py`.
