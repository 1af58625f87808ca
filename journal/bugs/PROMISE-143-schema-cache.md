# PROMISE-143: over 2 MiB of schemas were compiled again and again

**Found by.** A model tester of the Kafka source.

**Symptom.** With 40 event types that import one file of 60 KB, a source read 1,000 messages/s instead of 50,000.

**Cause.** Each of eight threads kept its own compiled schemas, and discarded all of them at 2 MiB. The downloads were discarded together at 16 MiB.

**Fix.** A schema is compiled once, when it is fetched, and all threads share it. At 16 MiB, only the excess is evicted.

**Open.** A shared reference is still compiled and counted for each schema, and the limit is fixed. A topic whose current schemas exceed it fetches some of them repeatedly.

**Cost.** None measured; the limit on compiled text is the same in all.

**Test.** `FullCacheEvictsOnlyItsExcess`.
