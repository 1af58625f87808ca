# CRASH-312: queries outside any query set stop all upserts

**Found by** a model tester of hubs. The fix of [CRASH-105](CRASH-105-aggregates-discarded-before-the-throttle.md) caused it.

**Symptom.** On a node with 1.2 reserves available, one client repeated eight aggregates over long lists. All upserts were throttled until a minute after its last query.

**Cause.** Every cache of a long list could grow into the reserve, and was kept down to three quarters of it, whether or not a set needed it.

**Fix.** Only entries with [a set's claim](CRASH-310-aggregates-that-do-not-fit.md) get those limits. The others stop growing at 5/4 of the reserve and are discarded at 9/8, as in 0.3.0.

**Cost.** Near the memory limit, a hub's aggregates outside the sets are scans again. That includes those of a set that depend on a parameter.

**Test.** `test_only_the_aggregates_of_sets_stay_in_the_reserve` in `tests/cluster/memory/test_aggregate_memory.py`, and `OnlyWindowsOfQuerySetsUseTheReserve` in `src/graph/distinct/distinct_count_test.cc`.
In the tester's script, 0 of 10 upserts were throttled.
