# WRONG-15: skewed timestamps reorder a node delete (partly open)

**Found by.** A model reader of the project's records.

**Symptom.** A delete whose producer's clock is 5 s behind was applied before an earlier upsert in another
partition, and the node returned without a report. So with `acks=1` and a slow follower, and with over 16,384
messages in one millisecond.

**Cause.** The merge trusted timestamps, and never compared a message with those that it had already applied.

**Fix.** `order_verifier.h` checks each delete and upsert of one node in different partitions against two kinds of
evidence: their timestamps, and a sample of the end offsets that includes only the first.

| Case | Result |
| --- | --- |
| An upsert is read after a delete with a later `LogAppendTime` (`acks=1`), or with the same timestamp | It is applied as if before the delete, and reported |
| The order contradicts the timestamps, or they are closer than the decrease of timestamps within a partition | Reported. Failing bounded queries too was tried, and undone (PROMISE-54). |
| Only producers' timestamps, at most 60 s apart, give the order | Reported |

**Impossible.** In a backlog, an upsert at 9 s followed by a delete from a clock that shows 4 s leaves the same bytes as a
delete at 4 s followed by an upsert at 9 s. The node must be absent in the first history and present in the second.
Live, an upsert with an earlier `CreateTime` may come from a slow clock or from a slow follower. So both are only reported.

**Failed attempts.** Failing bounded queries after a contradicted order stopped ordinary producers (PROMISE-54). A build that halted at each unproven or contradicted pair stopped a backfill with correct clocks
at its first delete, after 1 of 200 messages. That is the second history above, on a topic with Kafka's default `CreateTime`. It has no remedy: stored timestamps cannot change, and a `start` past
the pair drops the delete. Quarantining the delete would keep the node in both histories.

**Open.** Nothing reports a skew above 60 s that no partition shows, a pair that two consumers read, or one with over
100,000 other nodes in between. After a consumer's restart, a quarantined message can be replayed against an earlier-read one whose timestamp was in the future (LOSS-65).

**Test.** `tests/cluster/test_kafka_anomalies.py`. `tests/known_bugs/test_kafka.py` has the impossible case.

**Cost.** A source that may delete nodes in several partitions looks up each node in two tables, of at most about 20 MB
each.

**Closed.** A source no longer orders its partitions; it [declares what its node deletes mean](../design/kafka-node-deletes.md).
