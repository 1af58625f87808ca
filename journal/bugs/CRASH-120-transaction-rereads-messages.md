# CRASH-120: one small transaction makes a caught-up source stale

**Found by** a model tester of the clients. A topic had 48 partitions with 95,000 plain messages each since its previous transaction. The next transaction made the source stale for over 15 s on a loaded machine.

**Cause.** To see a commit marker, the gap verifier read on from the partition's previous gap, up to 100,000 messages in each partition. Beyond that, the scans restarted one after another.

**Fix.** The limit applies to all partitions together. Beyond it, all scans restart at once at the session's offsets, as they do for the first gap.

**Options.** A small limit for each partition would create a client for every transaction of a busy one.

**Cost.** One new client per 100,000 messages, at most. The limit counts messages, not their bytes.

**Test.** `SourceRecoveryTest.TransactionDoesNotRereadTheMessagesSinceThePreviousOne` in `tests/simulation/kafka/source_recovery_test.cc`.
