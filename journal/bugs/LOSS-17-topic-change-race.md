# LOSS-17: a change of topic raced with the first saved offset

**Found by.** A model tester of the Kafka source.

**Symptom.** With `min_epoch_interval_ms` 50, a second `PUT` with another topic inherited the first topic's
offset, and applied 30 of 130 messages.

**Cause.** The gateway tested for positions in its own view, which lacked the batch that the leader had just
admitted.

**Fix.** The leader refuses to change `source/topic/NAME` once a stream of the source has an admitted position
(`write_preconditions.cc`).

**Test.** `test_topic_change_never_inherits_an_offset`. It depends on a race, so it does not fail in every run
without the fix.

**Cost.** None.
