# LOSS-98: an expired tombstone is passed silently

**Found by** a model tester of the clients. A source with `allow_compaction` and mapped tombstones was halted, or restored from a backup, for longer than the topic's `delete.retention.ms`. It then reached the end and was fresh, and the deleted node stayed.

**Cause.** `allow_compaction` passed every removed offset, assuming that the record has a successor. An expired tombstone has none.

**Fix.** A tombstone stays for `delete.retention.ms` after the cleaning that removes its key's older messages. So every tombstone that the source needs outlives both its last catch-up and its first read by that time. The source saves that wall time under `source/caught-up-time/NAME`, at most once a second. The key outlives a `DELETE` and is in backups. Beyond the retention, a removed offset halts the source, until the operator gives new start offsets.

**Options.** The watermark is an epoch, which has no time beyond the horizon or after a restore. Messages' timestamps are the producers', and are old in every first read of a compacted topic. A field in `TopicBinding` would be unreadable for 0.3.0, which ignores the new key.

**Cost.** The halt is conservative: the removed record may have been an upsert, and the mapping may delete nothing. A source of 0.3.0 has no saved time, so [its watermark is dated](CRASH-130-compacted-source-halts-after-upgrade.md), and one that is restored or far behind halts at its next compacted offset. The bound relies on the gateways' wall clocks and on the [settings that the source has read](LOSS-464-raised-tombstone-retention.md).

**Test.** `test_compacted_offset_halts_once_a_tombstone_may_have_expired` in `tests/cluster/kafka/test_kafka_recovery.py`.
