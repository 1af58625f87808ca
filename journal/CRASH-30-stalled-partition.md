# CRASH-30: one stalled partition stopped a whole source

**Found by.** A model reader of the project's records.

**Symptom.** An open transaction in one partition kept all others from being applied.

**Cause.** The merge by timestamp waits for every partition, also where no order is promised.

**Fix.** If the mapping has no `delete_node`, the other partitions pass a stalled one after 1 s. Bounded
queries still fail, rightly: the graph lacks the messages behind the transaction.

**Open.** A source that may delete nodes still waits, since the unread messages may be such deletes. A
partition without a leader still stops every source of its topic.

**Test.** `test_open_transaction_does_not_stop_a_source_without_node_deletes`.
`tests/known_bugs/test_kafka.py` has the open case.

**Cost.** During such a stall, updates of one element from different partitions are not merged by timestamp.
