# LOSS-111: a start at explicit offsets passed an expired tombstone

**Found by** a model tester of the fixes, as a remainder of [LOSS-98](LOSS-98-expired-tombstone.md). A snapshot was imported, and a source with `allow_compaction` started at its offsets more than `delete.retention.ms` later. The source reached the end and was fresh, and a node that had been deleted in between stayed.

**Cause.** The `PUT` saved its own time as the caught-up time, however old the offsets were.

**Fix.** For a source without positions, the `PUT` reads each partition's first unread message, and saves the oldest of their timestamps, at most its own time. If that offset is removed, the last earlier message counts, and without one the time is 0. A partition with nothing unread does not count. The time is also saved without `allow_compaction`, which a later `PUT` may add. A start offset of 0 keeps the earlier offset, and so keeps its time. New offsets reset the watermark of a source without positions, which would otherwise override the time. The remedy for the halt still saves the current time.

**Options.** The last message before the start alone is old in every quiet partition, and would halt a start just after the export. No time at all would halt every such start. Dating offsets that are all 0 would halt a first read of any old compacted topic, so they count as `"earliest"`.

**Cost.** That `PUT` opens a second client, and fetches from each partition with unread messages. If this fails, the `PUT` fails with `allow_compaction`, and otherwise saves the time 0. One time covers all partitions, so a quiet partition whose first unread message is removed, or a producer with old timestamps, causes a conservative halt. A timestamp that is later than those of the following messages can still hide an expiry. So can an import before a start at `"earliest"` or at offsets that are all 0. If the source halts at its start offsets, a repetition of the `PUT` equals the remedy. No format changes.

**Test.** `tests/cluster/kafka/test_kafka_start_offsets.py`.
