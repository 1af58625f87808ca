# PROMISE-151: one throttled checkout blocks all others, deletes included

**Found by** a model tester of the core.

**Cause.** `RequestQueue::admit_batch` tries only the oldest held batch, and a batch has one cost for all requests that its gateway combined.

**Fix.** If the oldest batch lacks room, the leader takes the first one that has an answerable request: one that fits alone, or whose id is known. That batch's other requests
get `THROTTLED`, and the gateway sends them again in a batch of their own, which waits at the leader until its timeout. A batch has one reply, so the protocol is unchanged.
A full queue keeps a reserve for batches with a retry or a delete.

**Cost.** None while the oldest batch fits. Otherwise the leader examines each held batch every 20 ms, and may hold another sixteenth of `max_held_bytes`. A gateway of 0.3.0
passes the early `THROTTLED` on to its client.

**Tests.** `RequestQueueTest`, and `test_throttled_checkouts_block_no_retry_and_no_delete`.
