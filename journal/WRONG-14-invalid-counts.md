# WRONG-14: a topic of almost only invalid messages counted as fresh

**Found by.** A model reader of the project's records.

**Symptom.** With repeated `PUT`s, 400 invalid and 5 valid messages did not halt the source.

**Cause.** The excess of invalid over valid messages was counted in memory, and restarted with each session.

**Fix.** Each batch saves the counts that have changed (`invalid_counts.h`). Clearing the quarantine removes
them, and restarts the consumer.

**Open.** Below the limits, a source with quarantined messages still counts as fresh.

**Test.** `test_excess_of_invalid_messages_survives_a_put`, and
`BatchBuilderTest.ExcessOverAllPartitionsSurvivesASession`.

**Cost.** One metadata record for each partition once a source has met an invalid message.
