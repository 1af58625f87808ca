# PROMISE-143: over 2 MiB of schemas were compiled again and again

**Found by.** A model tester of the Kafka source.

**Symptom.** With 40 event types that import one file of 60 KB, a source read 1,000 messages/s instead of 50,000.

**Cause.** Each of eight threads kept its own compiled schemas, and discarded all of them at 2 MiB. The downloads were discarded together at 16 MiB.

**Fix.** A schema is compiled once, when it is fetched, and all threads share it. Schemas with the same references share their compiled types. At 16 MiB, only the excess is evicted.

**Options.** A higher limit for each thread would have multiplied the memory by eight.

**Cost.** The reader's thread compiles, also a key's schema that the mapping does not read. A topic whose current schemas exceed the fixed limit still fetches some of them repeatedly.

**Test.** `SchemasShareTheirReferences`, `FullCacheEvictsOnlyItsExcess`.
