# CRASH-130: a compacted source halted after the upgrade from 0.3.0

**Found by** a model tester of the fixes, as a regression by [LOSS-98's fix](LOSS-98-expired-tombstone.md). A source with `allow_compaction` was caught up seconds before the upgrade, and compaction removed one unread upsert during it. The source halted with "a tombstone may have expired unread".

**Cause.** Release 0.3.0 saves the watermark, an epoch, but not the time of the last catch-up. The new consumer dated the watermark by its gateway's freshness probes, which begin when that gateway starts. After a rollback, it also trusted a saved time that 0.3.0 had not advanced.

**Fix.** A consumer starts with the latest of several lower bounds: the saved time, the probes, and the timestamp of the watermark's epoch. An outage longer than `retention_ms` moves the horizon past that epoch. So the first upgraded leader of a cluster with a source logs its oldest retained epoch and that epoch's timestamp under `clock/upgrade-time-v1`, which bounds every later watermark. If epoch time is ahead of the gateway's clock, the difference is subtracted. A new start `timestamp` of a source without positions resets its watermark, which would otherwise override that time.

**Options.** The timeline alone covers only outages below `retention_ms`, 60 s by default. Taking the time of the upgrade would bring LOSS-98 back for a source that was halted before it.

**Cost.** One metadata key, written at cluster version 4, which 0.3.0 ignores. A source of 0.3.0 that is restored, or was more than `retention_ms` behind when the first upgraded sequencer became leader, may still halt at its next compacted offset: nothing records when it caught up.

**Test.** `tests/upgrade/test_compacted_source.py`. One case shows that an outage beyond `delete.retention.ms` still halts the source.
