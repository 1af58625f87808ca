# PROMISE-138: the retry of a checkout is refused after a property was dropped

**Found by** model testers of the clients and of histories. **Open; no fix was tried.**

**Symptom.** The identical retry of an applied checkout got `INVALID_EVENT` after one of its properties was dropped (R33), and `SEQUENCE_CONFLICT` once that was added
again.

**Cause.** Events are validated before the id is looked up. The leader then compares hashes of the encoded records, in which the name has a new id.

**Suggested fix.** Hash names and values at the gateway, and look the id up before the validation.

**Test.** `test_retry_succeeds_after_a_property_was_dropped`, an expected failure.
