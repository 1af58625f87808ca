# CRASH-466: a backlog with transactions aborts small gateways

**Found by** a model tester of the Kafka source. Release 0.3.0 has the bug too.

**Symptom.** A topic had 64 partitions and a backlog of 690 MB in zstd batches of 0.9 MB, from a transactional producer. Gateways with an `RLIMIT_DATA` of 300 to 512 MiB aborted in `rd_malloc` in 8 of 9 runs, and never without transactions.

**Cause.** The first commit marker starts the gap verifier's client on all partitions, with the queue limits of the fetching client. The source reserved memory for one client only.
Each client also decompressed at least 1 MiB for each partition, however small its share of the queue was. That was two of those batches, or 230 MB for both clients.

**Fix.** The source reserves the queues of both clients, and sizes them so that both fit. The minimum in the [patch of librdkafka](R23-compressed-fetch.md) is now 256 KiB.
A fetch result keeps the transaction markers right behind its last compressed batch. Without that, the verifier waited for a fetch of each marker, and 768 transactions took 24 s instead of 2 s with a scripted broker.

With limits of 300, 384, 448 and 512 MiB, both gateways now stayed up in one run each, with a peak RSS of 179 to 191 MiB.

**Rejected.** A queue of a quarter of the size for the verifier. It then waits for more fetches: a backlog in 256 partitions took 17 s, against 1.7 s with equal queues and 7.1 s before the fix (one run each for the first two).

**Cost.** A source reserves up to 208 MiB instead of 112 MiB, also without transactions, and on a small gateway it prefetches less.
Each client still decompresses one batch of each partition whole, outside of the reservation. That is the open part of R23.

**Test.** `test_transactional_backlog_stays_within_the_queue_limits`, in which the peak grew by 54 to 88 MiB in 21 runs, and by about 185 MiB without the fix. `SourceRecordsTest.QueuesOfBothClientsAreReserved` covers the reservation.
