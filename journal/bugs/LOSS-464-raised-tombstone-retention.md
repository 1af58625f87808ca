# LOSS-464: raising delete.retention.ms let a source pass expired tombstones

**Found by** a model tester of the Kafka source, as a remainder of [LOSS-98](LOSS-98-expired-tombstone.md). The source halted because a tombstone may have expired. The operator raised the topic's `delete.retention.ms` and repeated the `PUT`. The source resumed, and the deleted node stayed. Raising the setting during an outage avoided the halt altogether.

**Cause.** The time since the last catch-up was compared only with the topic's current setting.

**Fix.** The lowest value since the last catch-up counts. The end offset monitor already reads the topic's settings every 10 s, and now reports this one with each sample. The consumer saves the minimum under `source/tombstone-retention/NAME`, which outlives a `DELETE` and is in backups. The halt saves 0 in its own command, because only the reader may have seen the value that caused it. A catch-up, or a start that moves the caught-up time forward, resets the minimum.

**Options.** Keeping the halt across a `PUT` covers neither a `DELETE` nor a raise before the halt. A second field in the record of the caught-up time would change that record's format; 0.3.0 ignores a new key.

**Cost.** One metadata key for each source, written when its value changes. A source that is behind when the setting is raised still has to catch up within the old value. A halt that assumed 24 h, for lack of `DescribeConfigs`, also needs the next offsets. A value that was lowered and raised again while no consumer ran stays unknown, because Kafka reports no history of a setting.

**Test.** `test_raised_tombstone_retention_passes_no_expired_tombstone` in `tests/cluster/kafka/test_kafka_recovery.py`. `tests/known_bugs/test_kafka.py` has the expected failure for a value that the source never saw.
