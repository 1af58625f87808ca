# WRONG-13: corrected `brokers` kept the old watermark

**Found by.** A model tester of the Kafka source.

**Symptom.** A result had an `age_ms` of 150 and none of 1,000,000 older messages.

**Cause.** A `PUT` kept the watermark whenever the topic's name was the same.

**Fix.** It is kept only with the same `brokers` and the same binding.

**Test.** `test_other_brokers_reset_the_watermark`.

**Cost.** After a change of `brokers`, the age is unknown until the source has caught up.
