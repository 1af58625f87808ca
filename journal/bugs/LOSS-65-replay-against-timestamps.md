# LOSS-65: quarantined messages were replayed against their timestamps

**Found by.** A model tester of the fix of WRONG-64. The replay of LOSS-28 caused it; no release has it.

**Symptom.** An upsert of a node, and then its delete with an earlier timestamp in another partition, were both quarantined. After the schema change the node was gone, without a report.
In random histories, a node survived if a quarantined delete shared its millisecond with another partition's delete and upsert of that node.

**Cause and fix.** The check of WRONG-64 saw only valid messages that the same consumer had read earlier. The source now refuses the replay, and names the message, in three more cases:

| The other message | Fix |
| --- | --- |
| Was quarantined too | `OrderVerifier` counts it as an upsert, and as a delete if it mentions `delete_node`. |
| Was read later | `LateMessages` compares the timestamps of a node's delete and upsert, also if a further delete overwrites the quarantined one. |
| Was read by an earlier consumer, or while the topic had one partition | Each partition with a position counts as a delete and an upsert at the consumer's start. |

**Open (WRONG-15).** Positions and anchors hold no timestamp, so the last case misses a message whose timestamp was ahead of the gateway's clock at that start.
Saving each partition's largest timestamps would close it, and needs a new record format. The anchor's own timestamp is no upper bound, since timestamps can decrease within a partition.

**Cost.** More messages must be sent again. With several partitions, that includes every invalid message in the backlog of a restarted consumer.

**Test.** The last four tests of `tests/cluster/test_kafka_replay_order.py`, of which the last is a control. `tests/known_bugs/test_kafka.py` has the open case.
