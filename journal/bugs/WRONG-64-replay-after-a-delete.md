# WRONG-64: a replayed upsert re-created a deleted node

**Found by.** A model tester of the clients and connectors. The replay of LOSS-28 caused it; no release has it.

**Symptom.** Within one millisecond, partition 1 got a delete and then an invalid edge of a second node, and partition 0 the delete of that node. After the schema change the node was back.

**Cause.** Among tied deletes, the merge ignored that an invalid message may upsert any node. More generally, the replay trusted the order of reading, which
`OrderVerifier` corrects or reports only for valid messages.

**Fix.** A tie prefers the partition with an invalid message. A message is not replayed if another partition's node delete with an equal or later timestamp was read before it,
or if it may delete a node and an upsert with a later timestamp was. It is saved without merge offsets, so the source names it.

**Limits.** LOSS-65 covers two quarantined messages, and a restart of the consumer. A replayed message whose order matches the timestamps gets no anomaly, even
if only producers have set them.

**Cost.** With skewed timestamps, more messages must be sent again. After one delete with a timestamp in the future, that holds for the other partitions until the consumer restarts.

**Test.** `test_invalid_upsert_precedes_a_delete_with_its_timestamp` and `test_message_behind_a_later_one_of_another_partition_is_not_replayed`.
