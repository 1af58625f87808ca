# CRASH-30: one stalled partition stopped a whole source

**Found by.** A model reader of the project's records.

**Symptom.** An open transaction in one partition kept all others from being applied.

**Cause.** The merge by timestamp waits for every partition, also where no order is promised.

**Fix.** If the mapping has no `delete_node`, the other partitions pass a stalled one after 1 s. Bounded
queries still fail, rightly: the graph lacks the messages behind the transaction.

**Second fix.** A source that may delete nodes reads the messages behind an open transaction with `read_uncommitted`, only
to learn their nodes. Other partitions then continue up to the first message that does not commute with them. A source
without node deletes omits a partition that has no leader, and connects again once it has one.

**Impossible.** A source that may delete nodes cannot pass a partition without a leader. In one history that partition got a delete of the next upsert's node just before it lost its leader, and in the other
it got nothing. No broker returns its messages or its end offset, so the two look alike, also if the source had read it to its last known end.

**Failed attempt.** A build passed such a partition. Once the leader returned, the earlier delete removed the node of the later upsert, in an answer that counted as fresh. Waiting gives the right graph.

**Test.** The tests of open transactions and leaderless partitions in `tests/cluster/kafka/test_kafka_order.py`.
`tests/known_bugs/test_kafka.py` has the open case.

**Cost.** During such a stall, updates of one element from different partitions are not merged by timestamp.
The messages behind a transaction that stays open for over 1 s are fetched twice.

**Closed.** A source no longer orders its partitions; it [declares what its node deletes mean](../design/kafka-node-deletes.md).
