# LOSS-94: a start time passes messages that compaction has removed

**Found by** a model tester of the Kafka source. On a compacted topic, a `PUT` with a `timestamp` succeeded with the start offset 1, and the node lacked a property that the message at offset 0, after that time, had set.

**Cause.** The broker's index of times gives the first *surviving* record. The `PUT` compared that offset only with the log's start.

**Fix.** `kafka/client/start_time.cc` reads back from that offset to the last earlier message, past transaction markers. If an offset in between holds no record, the `PUT` is refused. With `allow_compaction` the source starts at that offset instead, so the reader's rule for [tombstones](LOSS-98-expired-tombstone.md) applies.

**Options.** Testing only the preceding offset misses a removed message behind a marker. Refusing every compacted topic also refuses those whose recent part is intact.

**Cost.** The `PUT` opens one more client and reads 16 offsets of each partition, and more behind markers. It also refuses if the removed record was in fact earlier, which nobody can know.

**Open.** A removed message with a later timestamp than a message that follows it is not detected.

**Proof.** Take the start time 10 and two logs, with the times 15, 1, 19 and 0, 1, 19. Once the broker has removed offset 0, both answer every fetch and every search by time alike, if it has also rewritten the segment's index, as compaction does.
The `PUT` thus accepts both or refuses both. The second is any ordered topic that retention or compaction has ever shortened, so a refusal would end `timestamp` starts on ordinary topics.
With `message.timestamp.type=LogAppendTime`, times are out of order only as far as the brokers' clocks differ.

**Test.** `test_start_time_passes_no_compacted_offset_that_may_be_later` in `tests/cluster/kafka/test_kafka_recovery.py`. `tests/known_bugs/test_kafka.py` has the open case.
