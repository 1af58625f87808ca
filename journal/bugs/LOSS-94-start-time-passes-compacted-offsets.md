# LOSS-94: a start time passes messages that compaction has removed

**Found by** a model tester of the Kafka source. On a compacted topic, a `PUT` with a `timestamp` succeeded with the start offset 1, and the node lacked a property that the message at offset 0, after that time, had set.

**Cause.** The broker's index of times gives the first *surviving* record. The `PUT` compared that offset only with the log's start.

**Fix.** `kafka/client/start_time.cc` reads back from that offset to the last earlier message, past transaction markers. If an offset in between holds no record, the `PUT` is refused. With `allow_compaction` the source starts at that offset instead, so the reader's rule for [tombstones](LOSS-98-expired-tombstone.md) applies.

**Options.** Testing only the preceding offset misses a removed message behind a marker. Refusing every compacted topic also refuses those whose recent part is intact.

**Cost.** The `PUT` opens one more client and reads 16 offsets of each partition, and more behind markers. It also refuses if the removed record was in fact earlier, which nobody can know. A removed message with a later timestamp than a message that follows it is not detected.

**Test.** `test_start_time_passes_no_compacted_offset_that_may_be_later` in `tests/cluster/kafka/test_kafka_recovery.py`.
