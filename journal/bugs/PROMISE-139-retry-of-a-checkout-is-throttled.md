# PROMISE-139: the retry of an applied checkout is throttled until it is too old

**Found by** a model tester of histories.

**Symptom.** While a disk was below its reserve, each retry got `THROTTLED`. After 30 s it got `INVALID_REQUEST` for its age, so the client never learned the outcome.

**Cause.** `RequestQueue::admit_batch` requires room for the whole oldest batch before it looks up any id.

**Fix.** A request whose id is known needs no room, under any reason of the throttle. [PROMISE-151](PROMISE-151-throttled-checkout-blocks-others.md) has the mechanism and
the cost. The reply still waits for a closed epoch, so a partition without a majority delays it like any checkout.

**Tests.** `RequestQueueTest`, and `test_throttled_checkouts_block_no_retry_and_no_delete`.
