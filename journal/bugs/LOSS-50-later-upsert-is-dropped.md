# LOSS-50: an upsert that followed a node delete was dropped

**Found by** a model tester of the fix of WRONG-15, of which it was an unreleased regression. The delete had the timestamp of a fast producer, before the topic changed to
`LogAppendTime`, or of a broker whose clock was 2 s ahead. An edge that was sent after the delete was visible never appeared.

**Cause.** The repair for `acks=1` applied an upsert as if before a delete whenever a broker's timestamp was below the delete's, whichever clock had set that.

**Fix.** Both timestamps must be brokers', and the upsert's must also precede the time at which the gateway read the delete. Otherwise the upsert is applied, and the pair is
reported.

**Impossible.** The source applies a delete with the broker timestamp 9 s, and then another partition returns an upsert with 8 s. In one history the upsert was appended at 8 s with `acks=1`, and
replicated late; the node must stay deleted. In the other it was appended at 10 s by a broker whose clock is 2 s behind; the node must exist. A consumer sees only replicated
offsets, so it gets the same responses at the same times. The source follows the timestamps, as documented and as a backfill must, and reports the pair.

**Test.** `test_delete_from_another_clock_does_not_remove_a_later_upsert`. `tests/known_bugs/test_kafka.py` has the open case.

**Closed.** A source no longer orders its partitions; it [declares what its node deletes mean](../design/kafka-node-deletes.md).
