# WRONG-108: a source's `lag_ms` ignores accepted but unsaved messages

**Found by** a model tester of the Kafka source. With a majority of the replicas paused, a message was unsaved for 8 s, and `lag_ms` was 109.

**Cause.** The status took its offsets from the saved epoch, and its watermark from the newest one.

**Fix.** It takes the older of the two epochs' watermarks. The newest still counts, since a `PUT` with other brokers resets it. The metric and `problems` use the same value.

**Cost.** `lag_ms` now includes the time that an epoch takes to close.

**Test.** `SourceRecoveryTest.LagCoversUnsavedMessagesWhileReplicasArePaused` in `tests/simulation/kafka/source_recovery_test.cc`.
