# CRASH-49: a source stopped at a batch that exceeded the remaining memory

**Found by.** A model reader of the project's records, as a lead.

**Symptom.** With 150 MiB of spare memory, a source made no progress on 500 messages with 40 edges each, of a type with
1,000 properties. Smaller batches of the same messages fit.

**Cause.** The sequencers admit a batch only if its estimated cost fits. The consumer sent the same batch again without end.

**Fix.** After a refusal with `charged_bytes`, the consumer takes a new lease and reads on with batches of a quarter of
that size, for 10 minutes. A message is never divided.

**Test.** `test_batch_that_exceeds_the_remaining_memory_is_divided`.

**Cost.** Each step takes the 5 s of one refusal, and counts as a takeover.
