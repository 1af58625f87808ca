# CRASH-570: a scan under backpressure kept a whole transaction in memory

**Found by** a model tester of the fix of WRONG-465, which caused it. No release has it. While a source was throttled, an 800 MB transaction committed in one partition and another partition got small messages. The gateway grew to 852 MiB, and aborted under a limit of 700 MiB.

**Cause.** A scan for a transaction's marker shared its request with the broker's other partitions. A queued message references its whole response, so each small message kept 1 MiB of scanned bytes alive.

**Fix.** `plan_request` in `scripts/librdkafka-transactions.h` gives a request either only scans or none. While both kinds are due, they alternate, and the ordinary request does not wait for new messages. The partitions' order rotates once for each pair, since a step of two would keep half of an even count from ever coming first. The gateway's peak in the tester's script is 161 MiB, as in 0.3.0.

**Options.** Copying the deliverable bytes would leave CRASH-572. Strict priority for scans would stop the other partitions for the length of a scan. One partition for each scan request would cost a round trip for each partition.

**Cost.** While a partition scans, each kind of request gets every second round trip. Requests without a scan due are unchanged.

**Test.** `test_scan_request_has_no_other_partition` in `tests/cluster/kafka/test_kafka_transactions.py`.
