# LOSS-50: an upsert that followed a node delete was dropped

**Found by** a model tester of the fix of WRONG-15, of which it was an unreleased regression. The delete had the timestamp of a fast producer, before the topic changed to
`LogAppendTime`, or of a broker whose clock was 2 s ahead. An edge that was sent after the delete was visible never appeared.

**Cause.** The repair for `acks=1` applied an upsert as if before a delete whenever a broker's timestamp was below the delete's, whichever clock had set that.

**Fix.** Both timestamps must be brokers', and the upsert's must also precede the time at which the gateway read the delete. Otherwise the upsert is applied, and the pair is
reported.

**Limit.** An upsert on a broker whose clock is behind by more than its distance from the delete still looks like one that was replicated late. It is reported, and a
backfill, which has only the timestamps, gives the same result.

**Test.** `test_delete_from_another_clock_does_not_remove_a_later_upsert`.
