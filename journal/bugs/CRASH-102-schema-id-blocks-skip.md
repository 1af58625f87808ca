# CRASH-102: a schema id of 2^31 or more blocked its source

**Found by.** A model tester of the Kafka source.

**Symptom.** The source stayed `retrying`, and `source skip` was refused.

**Cause.** The registry's 404 for such an id has no error code, so it counted as an outage. So did a missing reference and a schema beyond the limits.

**Fix.** All three count as a missing schema, which halts the source at the message.

**Cost.** None.

**Test.** `PermanentRegistryErrorIsNoOutage`.
