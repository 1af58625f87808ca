# PROMISE-571: the stall detector discarded the scans of a healthy source

**Found by** a model tester of the fix of WRONG-465, which caused it. No release has it. A transaction had 2 MB in each of 100 partitions. At 20 MB/s the source reconnected three times, needed over 80 s and received 1,015 MB.

**Cause.** Two scans fill a response, and the partitions' order rotates by one for each request. The other partitions got no bytes for seconds, which counted as a stall. The new session had to scan again.

**Fix.** Scans have requests of their own ([CRASH-570](CRASH-570-scanned-bytes-in-memory.md)), so they take no bytes from the other partitions' responses. While a partition of a broker has looked ahead of its position, an empty result in a response of at least half of `fetch.max.bytes` counts as progress (`report_displaced_result` in `scripts/librdkafka-transactions.h`). This includes ordinary responses, since a stall there would also discard the look-ahead. The tester's script has no stall, takes 47.1 s and receives 633 MB (one run). Before WRONG-465 it took 36.6 s and 399 MB.

**Options.** Dividing a response among all scans starves each partition whose batches exceed its part. Counting any scan as progress of all partitions would hide a stall on any topic with frequent scans.

**Cost.** A partition for which a working broker returns neither bytes nor an error is detected only once that broker's responses are no longer full, or no look-ahead is left. Any other reconnection, such as for a new fetch share, still discards the scans.

**Test.** `test_scan_that_waits_for_another_is_no_stall` in `tests/cluster/kafka/test_kafka_transactions.py`.
