# CRASH-20: a source never passed a slow link, an aborted transaction or a large message

**Found by.** Model testers of the Kafka source and of the connectors.

**Symptom.** At 24 Mbit/s, no message arrived in 75 s. An aborted transaction of 450 MB was fetched again and
again. A large compressed message was retried for ever.

**Cause.** A fetch of 50 MiB had to arrive within 10 s. A merge that waited for 30 s ended its session. A
batch that was too large for the sequencers or for librdkafka counted as a transient error.

**Fix.** A fetch has 2 MiB and 60 s. After 30 s the session ends only if a sampled end was truncated. The two
size errors halt the source, and name the offset. Against Apache Kafka, the backlog then took 28 s, and the
aborted transaction 45 s.

**Test.** `ClientPropertiesTest`, `OnlyATruncationInvalidatesASampledEnd` and
`test_batch_that_cannot_be_decompressed_halts`. No test in the repository has the slow link or the limit of
120 MiB.

**Cost.** A broker delivers at most 2 MiB for each round trip, unless `fetch.max.bytes` is raised. A silent
connection is replaced after 60 s, not 10 s.
