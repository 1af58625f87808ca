# PROMISE-411: throttled checkouts get retries and deletes refused at the gateway

**Found by** a model tester of the fixes of [PROMISE-139](PROMISE-139-retry-of-a-checkout-is-throttled.md) and [PROMISE-151](PROMISE-151-throttled-checkout-blocks-others.md). 0.3.0 has it too.

**Symptom.** With `max_pending_queries` 2,048 and 100 throttled checkouts/s of 16 queries and a timeout of 3 s, 8 of 15 retries and 15 of 21 deletes got `THROTTLED`.
With the default limit and timeout, the calculated threshold is 614 such checkouts/s for each gateway.

**Cause.** Each throttled checkout is pending until its timeout. `QueryAdmission` then refuses every request with events, because only the leader knows which ids are used.

**Fix.** A request with events that exceeds the limits is admitted to a reserve, a further sixteenth of both. If its events add no data, they are submitted.
Otherwise the gateway sends only a lookup of the id, which needs no room at the leader. A retry is then answered, and a new request gets the same `THROTTLED` as before.
The reserve has its own counters, so requests without events keep their quarter.

**Rejected.** Refusing throttled checkouts at once would free the share, but fail checkouts in every short throttle.

**Cost.** Such a refusal takes one commit instead of no time. In a stall or an election, the requests in the reserve wait until their timeout.

**Limits.** Lookups need cluster version 5. If deletes are throttled too, they wait in the reserve and can fill it, as any overload can.

**Test.** `test_retry_and_delete_pass_throttled_checkouts_at_the_gateway`, which has the set-up of the former expected failure.
