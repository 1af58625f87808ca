# WRONG-3: deleted nodes returned after a halt or an added partition

**Found by.** A model tester of the Kafka source.

**Symptom.** After a halt, a schema change and a `PUT`, 12 of 12 deleted cards existed. With partitions added
under load, 14 of 20 did.

**Cause.** An undecided invalid message held back only its own partition, so later deletes of others were
applied before it. The sample that releases a message covered only the partitions that the session knew.

**Fix.** `InvalidMessageGate` holds the entries of all partitions behind an undecided message, up to 8 MiB,
after which that message is quarantined. Each sample includes the partition count, and a higher count ends the
session before anything is released. A topic with one partition has no samples, so it checks the count for
each chunk.

**Test.** `tests/cluster/kafka/test_kafka_order.py`, and `BatchBuilderTest`.

**Cost.** One more round trip to the brokers for each sample or chunk.
