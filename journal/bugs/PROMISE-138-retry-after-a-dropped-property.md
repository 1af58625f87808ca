# PROMISE-138: the retry of a checkout is refused after a property was dropped

**Found by** model testers of the clients and of histories.

**Symptom.** The identical retry of an applied checkout got `INVALID_EVENT` after one of its properties was dropped (R33), and `SEQUENCE_CONFLICT` once that was added
again.

**Cause.** Events are validated before the id is looked up. The leader then compares hashes of the encoded records, in which the name has a new id.

**Fix.** After either refusal, the gateway encodes the events under every earlier schema, and sends only those hashes in a *lookup*: a request without records, which can
apply nothing. If the id has one of them, the client gets the first attempt's acknowledgement, and otherwise the refusal. A gateway that does not know yet that a name was added
again gets `UNAVAILABLE` instead of a conflict, as for streams.

**Rejected.** A hash of names and values would not match the ids that 0.3.0 stored, and would cost every checkout a second pass.

**Cost.** Such a retry takes one more epoch. So does the refusal of an event that lacks a required property, or names a dropped one. Lookups need cluster version 5.

**Tests.** `tests/cluster/queries/test_checkout_retries.py`, and `RequestQueueTest.LookupComparesItsOwnHashesAndAppliesNothing`.
