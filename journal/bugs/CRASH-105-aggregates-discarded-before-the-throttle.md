# CRASH-105: near the memory limit, queries of hubs time out for good

**Found by** a model tester of the limits. **Open; no fix was tried.**

**Symptom.** With 1.1 times the reserve available, half of 300 checkouts/s timed out for all 25 s, on a hub of 5 million edges. All events were accepted, and `problems`
was empty.

**Cause.** Tiles and sliding windows are discarded at 9/8 of the reserve, but upserts stop only at the reserve. So the throttle keeps a full node where it has no caches.

**Suggested fix.** Throttle upserts before caches in use are discarded, and name missing caches in `problems`.

**Test.** `test_aggregates_of_a_hub_remain_while_upserts_are_accepted`, an expected failure.
