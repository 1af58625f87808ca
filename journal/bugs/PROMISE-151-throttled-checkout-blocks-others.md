# PROMISE-151: one throttled checkout blocks all others, deletes included

**Found by** a model tester of the core. **Open; no fix was tried.**

**Cause.** `RequestQueue::admit_batch` tries only the oldest held batch, and a batch has one cost for all requests that its gateway combined.

**Option.** Admit per request, and pass over one that does not fit. That would also answer the retry of an applied checkout (PROMISE-139).

**Test.** `test_throttled_checkout_blocks_no_delete`, an expected failure.
