# PROMISE-46: a source fell behind one busy partition among 128

**Found by.** A model tester of the fix of CRASH-10.

**Symptom.** At 8,000 messages/s of 1 KB in one partition, `age_ms` reached 7,501 after 30 s.

**Cause.** Each partition got 16 KiB of a fetch, also when the others had no data. The fix of PROMISE-32 did not apply,
since the batches fit.

**Fix.** If most bytes arrive in results that fill over half of the share, the share rises to at most 256 KiB. At the
measured compression ratio, the shares of all partitions stay within 64 MiB. The same run ended at an `age_ms` of 208, or
284 with transactions. The run of CRASH-10 peaked at 367 MiB, as before.

**Test.** `test_fetch_grows_to_the_size_of_the_batches` and `BusyPartitionRaisesTheShareWithinTheMemoryBound`.

**Cost.** One more connection. If a topic's compression ratio then rises suddenly, the prefetch can exceed that bound until the
source has returned to the default share. With over 2,048 partitions, or fewer compressed ones, the share stays small.
