# PROMISE-54: two ordinary producers made every bounded query fail

**Found by** a model tester of the fix of WRONG-15, of which it was an unreleased regression. With one clock and no fault, the source's age became unknown after three
node deletes, until the quarantine was cleared.

**Cause.** A producer sets `CreateTime` when it sends, so the batches of two producers interleave with decreasing timestamps. The fix took that for a clock's skew. A pair that
is applied against its timestamps is no better evidence: with one clock and `acks=all` it is a pair of concurrent events, for which either order is right.

**Fix.** Every finding about the order is reported, and none makes the source stale.

**Test.** `test_order_within_the_skew_of_a_partition_is_reported` and `test_order_against_the_timestamps_is_reported`, which had asserted the unknown age.

**Cost.** With skewed producers, a bounded query can again return a deleted node, as in 0.2.0; the status now says so.
