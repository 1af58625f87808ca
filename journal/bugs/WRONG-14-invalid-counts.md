# WRONG-14: a topic of almost only invalid messages counted as fresh

**Found by.** A model reader of the project's records.

**Symptom.** With repeated `PUT`s, 400 invalid and 5 valid messages did not halt the source. Below the limits
of a halt, such as with one message that is invalid, the source was always fresh.

**Cause.** The excess of invalid over valid messages was counted in memory, and restarted with each session.
The watermark ignored it.

**Fix.** Each batch saves the counts that have changed (`invalid_counts.h`). The watermark stands still while
the topic has had only invalid messages, or their excess is 10 or more. Clearing the quarantine removes the
counts, and restarts the consumer. Isolated invalid messages still count as consumed.

**Test.** `test_excess_of_invalid_messages_survives_a_put`, `test_mostly_invalid_topic_is_not_fresh`, and
`BatchBuilderTest.ExcessOverAllPartitionsSurvivesASession`.

**Cost.** One metadata record for each partition once a source has met an invalid message. After a burst of
invalid messages, bounded queries fail until as many valid ones follow or the quarantine is cleared.
