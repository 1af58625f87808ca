# PROMISE-139: the retry of an applied checkout is throttled until it is too old

**Found by** a model tester of histories. **Open; no fix was tried.**

**Symptom.** While a disk was below its reserve, each retry got `THROTTLED`. After 30 s it got `INVALID_REQUEST` for its age, so the client never learned the outcome.

**Cause.** `RequestQueue::admit_batch` requires room for the whole oldest batch before it looks up any id.

**Suggested fix.** Answer the ids that the committed state knows without room, as `BatchQueue::answer_replayed_batches` does.

**Test.** `test_retry_is_not_throttled`, an expected failure.
