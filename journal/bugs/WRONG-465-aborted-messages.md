# WRONG-465: a source applied messages of aborted transactions

**Found by** a model tester of the Kafka source, with Kafka 4.1.2. A broker restarted, caught up and became leader again. A source that read that range applied 350 aborted messages beside 12,300 committed ones. Kafka's Java consumer also delivers some.

**Cause.** The broker's list of aborted transactions is incomplete, and librdkafka trusted it. Kafka's log append first updates the producers' state for all batches of the append, and then computes the last stable offset of each completed transaction (`ProducerStateManager.lastStableOffset`). A follower appends many batches at once, so its index gets the first offset of a transaction that is open at the end of the append. `TransactionIndex.collectAbortedTxns` stops at the first entry whose stable offset reaches the fetch's end, even if that entry precedes the fetch. So a client cannot tell whether a list is complete.

**Fix.** `scripts/librdkafka-transactions.h`, compiled into librdkafka, ignores the broker's list and follows the markers. A result is cut before the first batch whose marker has not been seen.

- If the cut is in the result's second half, the next fetch starts there and probably has the marker.
- Otherwise the next fetches scan ahead, 1 MiB at a time, without decompressing or delivering anything. The partition then continues at the cut. Scans have requests of their own (CRASH-570), which use `read_uncommitted`, because the marker may lie behind another producer's open transaction.
- The state is the open and the aborted transactions between the position and the scan's end. A seek or another broker resets it. Delivered messages are always fetched after their marker was seen, so compaction between the two fetches is harmless.
- A stable transaction without a marker, or a batch with a wrong checksum or offset order, is an error that names the cause. The source retries instead of halting, since compaction or a new leader's lagging high watermark can cause it for a moment.

**Options.** Holding messages until their marker needs memory for a whole transaction. Larger fetches reduce the errors, but 8 MiB still gave 50. Halting at an abort marker after delivered messages comes too late. A further client for the markers would add threads and sockets, and block the reader for each partition in turn.

**Cost.** A transactional backlog is fetched up to once more, and its checksums are computed twice. A large transaction's first message waits for the scan. The state takes 32 bytes for each transaction that is open, or aborted within the look-ahead, which is one transaction plus 1 MiB. A result without transactional batches costs one pass over its batch headers.

Seconds to catch up with one Kafka broker on loopback, with four cores of a loaded machine, in alternating runs (median and range):

| Backlog | Runs | Before | After |
| --- | --- | --- | --- |
| 3,000,000 messages without transactions, 24 partitions | 7 | 3.58 (3.26 to 3.80) | 3.46 (3.31 to 4.02) |
| 1,000,000 of them | 3 | 1.36 (1.26 to 1.36) | 1.65 (1.25 to 1.69) |
| 300 transactions of 2,000 messages, 3 interleaved producers, 24 partitions | 3 | 4.55 (4.55 to 4.66) | 5.08 (4.55 to 5.09) |
| 4 transactions of 300,000 messages, 2 interleaved producers, 1 of 64 partitions | 3 | 10.07 (10.06 to 10.08) | 10.41 (10.41 to 10.48) |

**Test.** `tests/cluster/kafka/test_kafka_transactions.py`.
