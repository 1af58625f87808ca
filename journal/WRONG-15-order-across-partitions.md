# WRONG-15: skewed timestamps reorder a node delete (open)

**Found by.** A model reader of the project's records.

**Symptom.** A delete whose producer's clock is 5 s behind is applied before an earlier upsert in another
partition, and the node returns.

**Cause.** Timestamps are Kafka's only evidence of an order across partitions. An upsert followed by a delete
from a slow clock leaves the same logs as a delete followed by an upsert, so no consumer can be right about
both. With `acks=1`, an acknowledged message is invisible to consumers until it is replicated.

**Rejected.** Refusing node deletes on topics with several partitions and `CreateTime`, which is Kafka's
default, would stop every source whose producers' clocks are right.

**Open.** All of it, including ties of over 16,384 messages in one millisecond. `LogAppendTime` with
`acks=all`, or one partition, avoids the first two cases.

**Test.** `tests/known_bugs/test_kafka.py`, expected to fail.
