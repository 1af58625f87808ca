# CRASH-106: a start offset above an open transaction halts the source as truncated

**Found by** a model tester of the clients. The transaction committed, the source got a new session before its first message, and it halted on an intact log.

**Cause.** The search for the last message before the start stopped at the open transaction, and saved its result as the last message. The next session found the transaction's messages after it.

**Fix.** That anchor is saved without `is_last`. For anchors that 0.3.0 has saved, a message below the start offset is no evidence of a truncation once the anchor itself has matched, so a `PUT` resumes such a source.

**Cost.** None.

**Test.** `test_start_above_an_open_transaction_is_no_truncation` in `tests/cluster/kafka/test_kafka_recovery.py`.
