# CRASH-410: waiting checkouts got reads of a closed epoch refused

**Found by** a model tester of the fix of [CRASH-302](CRASH-302-waiting-checkouts-refuse-reads.md), which caused it.

**Symptom.** While throttled checkouts held three quarters of `max_pending_queries`, a read whose `min_epoch` or `min_positions` was already closed got `THROTTLED`. 0.3.0 answered it at that load.
A scorer passes its last epoch that way, and a Bolt driver its bookmark.

**Cause.** The lower limit applied to every request with one of those options, whether it had to wait or not.

**Fix.** It applies to requests with events, and to those that name a later epoch than the closed one. With `max_staleness_ms`, any committed epoch is readable.

**Cost.** One more lookup for each stream of `min_positions`.

**Test.** `ImmediateReplyTest.RequestsThatWaitForAnEpochGetNoReadOfAClosedEpochRefused`.
