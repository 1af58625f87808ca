# PROMISE-411: throttled checkouts get retries and deletes refused at the gateway

**Found by** a model tester of the fixes of [PROMISE-139](PROMISE-139-retry-of-a-checkout-is-throttled.md) and [PROMISE-151](PROMISE-151-throttled-checkout-blocks-others.md). 0.3.0 has it too. **Open; no fix was tried.**

**Symptom.** With `max_pending_queries` 2,048 and 100 throttled checkouts/s of 16 queries and a timeout of 3 s, 8 of 15 retries and 15 of 21 deletes got `THROTTLED`.
With the default limit and timeout, the calculated threshold is 614 such checkouts/s for each gateway.

**Cause.** Each throttled checkout is pending until its timeout. `QueryAdmission` then refuses every request with events, because only the leader knows which ids are used.

**Option.** Above the limit, send only a lookup of the id, and admit events that add no data, from a reserve.

**Workaround.** A shorter `timeout_ms`, or a higher `max_pending_queries`. Deletes on a stream do not count toward that limit.

**Test.** `test_retry_passes_throttled_checkouts_at_the_gateway`, an expected failure.
