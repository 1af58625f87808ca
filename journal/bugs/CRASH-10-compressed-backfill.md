# CRASH-10: a compressed backfill exhausted a gateway's memory

**Found by.** A model tester of the Kafka source.

**Symptom.** 24 partitions of zstd messages took a gateway to 1,423 MiB, and aborted three servers of 1 GiB in
turn.

**Cause.** librdkafka tests its queue limits before a fetch, and then decompresses 1 MiB for each partition.

**Fix.** The partitions share 2 MiB for each fetch. In the same run, the consuming server now peaked at 369
MiB.

The bound was still a multiple of the compression ratio, until [R23](R23-compressed-fetch.md) was fixed.

**Test.** `ClientPropertiesTest.OneFetchOfEveryPartitionIsSmall`.

**Cost.** More round trips in a backfill. A model tester measured 5.6 to 6.1 s instead of 0.7 s for 120 MB in 100
partitions with batches of 100 KB, until PROMISE-32 was fixed.
