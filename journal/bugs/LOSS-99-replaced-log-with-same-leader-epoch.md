# LOSS-99: a running source reads on in a replaced log

**Found by** a model tester of the clients. Kafka returned on a snapshot of its disk, and producers refilled the partition before the consumer reconnected. The source applied 20 of 30 new messages and was fresh. With a lower leader epoch, it never read again.

**Cause.** Only a new session compared the last message with its saved hash. librdkafka reconnects by itself, and validates its position only if the leader epoch has risen.

**Fix.** `ConnectionTracker` follows the fetch client's connections. Once one was lost and one is opened, the session delivers nothing more, and the next session verifies each partition.

**Options.** The error callback runs only when polled, after messages of the new connection may be queued. The debug line of the state change is written on the broker's thread before its first fetch. Ending the session at the loss would stop the other brokers' partitions until Kafka has fenced the failed one.

**Cost.** Each reconnection, also a SASL re-authentication, creates new clients and fetches the prefetched messages again. The line's text belongs to the pinned librdkafka.

**Test.** `test_log_is_verified_after_a_reconnection` in `tests/cluster/kafka/test_kafka_recovery.py`.
