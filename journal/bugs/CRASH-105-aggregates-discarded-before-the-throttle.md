# CRASH-105: near the memory limit, queries of hubs time out for good

**Found by** a model tester of the limits.

**Symptom.** With 1.1 times the reserve available, half of 300 checkouts/s timed out for all 25 s, on a hub of 5 million edges. All events were accepted, and `problems`
was empty.

**Cause.** Tiles and sliding windows were discarded at 9/8 of the reserve, but upserts stop only at the reserve. So the throttle kept a full node where it had no caches.

**Fix.** The caches of long lists [grow down to 7/8 of the reserve, and all are discarded at 3/4](../design/aggregate-builds.md#memory), or when an epoch waits for memory. A throttle's message names them among the largest consumers.
`problems` does not name missing caches.

**Cost.** Upserts stop earlier, by the size of the caches.

**Test.** `test_upserts_stop_before_the_aggregates_of_a_hub_are_discarded` in `tests/cluster/queries/test_aggregate_builds.py`.
