# CRASH-85: a source stays 5 s behind after a stall

**Found by** a model tester of the Kafka source. After two sequencers were paused for 7 s, `lag_ms` stayed at 5,200 on an idle cluster, and every bounded query failed.

**Cause.** Each batch had its own timeout of 5 s, and was sent again 200 ms later. Each therefore expired at the leader just before its predecessor returned, and the partition advanced at the pace of the first submissions.

**Fix.** When a batch is accepted or sent again, its unsubmitted successors follow in the same tick, in order. A gap in the chain then lasts for one round trip.

**Options.** A longer timeout only moves the threshold. A new lease after each timeout would read all pending messages again, also under overload.

**Cost.** None in normal operation. Under throttling, a refused batch may be sent again sooner.

**Tests.** `SourceRecoveryTest.IsFreshAfterAPauseOfTheSequencers` and `IsFreshAfterItsBatchesWereLost` in `tests/simulation/kafka/source_recovery_test.cc`, with outages of 1, 7, 20 and 70 s under a continuing load.
