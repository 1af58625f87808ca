# PROMISE-32: a backfill of large batches in many partitions was 8 times slower

**Found by.** A model tester of the fix of CRASH-10.

**Symptom.** 120 MB in 100 partitions, in batches of 100 KB, took 5.6 to 6.1 s instead of 0.7 s.

**Cause.** Each partition's share of a fetch is 21 KB, and a broker exceeds it only for a response's first
batch.

**Rejected.** 1 MiB for each partition: librdkafka would fill each partition's queue with that much compressed
data, which is the cause of CRASH-10.

**Fix.** The source reads the size of each partition's batches from librdkafka's debug lines. If most bytes arrive in
batches above the share, it connects again with a share of two batches; the merge needs one of each partition in memory
anyway. It returns to the default when the compression ratio exceeds 16. On a loaded host, the same backfill took 1.4 and
1.6 s, against 1.0 s with a fixed share of 1 MiB.

**Failed attempt.** Comparing the size of the responses with that of the messages assumed that a broker sends partial
batches for the other partitions. That signal did not speed up the backfill (4.1 and 7.0 s).

**Test.** `test_fetch_grows_to_the_size_of_the_batches` and `FetchSizerTest`.

**Cost.** One more connection and up to two batches of each partition in memory. Batches that are compressed over 8 times keep the small share.
