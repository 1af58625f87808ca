# CRASH-86: a source never reads again after its broker's pause

**Found by** a model tester of the Kafka source. After the only broker was fenced for a moment, up to 3 of 12 sources stopped for good, with the state `running`.

**Cause.** After a metadata response that lists no broker, librdkafka removes all brokers and never returns to the bootstrap servers ([its issue 5301](https://github.com/confluentinc/librdkafka/issues/5301)). Nothing checked that the reader made progress.

**Fix.** There are two checks, each run when the end offset monitor has a new sample, so that the brokers are known to answer.

- A fetch client without any connection is replaced at once. The monitor and the gap verifier replace theirs likewise.
- `StallDetector` covers any other cause. A partition that has readable messages, and has fetched no byte for 2.5 s, makes the source `retrying`, and starts a new session. The last stable offset tells an open transaction from a stall.

**Options.** A fixed timeout would never let a slow link complete a fetch, and `socket.timeout.ms` (60 s) is too late. So the timeout doubles, up to 64 s. Until then a stall causes no takeover, because the next gateway would start at the shortest timeout again.

**Cost.** On a link whose fetches take over 2.5 s, a source discards a few of them every 10 minutes.

**Tests.** `test_source_reads_on_after_metadata_without_brokers` in `tests/cluster/kafka/test_kafka_recovery.py`, `SourceRecoveryTest.ReportsAndReplacesAClientThatStopsFetching`, and `kafka/client/stall_detector_test.cc`.
