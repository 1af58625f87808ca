# PROMISE-32: a backfill of large batches in many partitions is 8 times slower (open)

**Found by.** A model tester of the fix of CRASH-10.

**Symptom.** 120 MB in 100 partitions, in batches of 100 KB, took 5.6 to 6.1 s instead of 0.7 s.

**Cause.** Each partition's share of a fetch is 21 KB, and a broker exceeds it only for a response's first
batch.

**Rejected.** 1 MiB for each partition: librdkafka would fill each partition's queue with that much compressed
data, which is the cause of CRASH-10.

**Open.** It is a cost of that fix. With a limit of 1 MiB in the source's properties, the tester measured 0.9
s.
