# CRASH-310: a set's aggregates that do not fit count as built

**Found by** a model tester of hubs, and as PROMISE-322 by a model tester of the operator's tools.

**Symptom.** With ample memory, a `PUT` that changed one constant of a hub's distinct count succeeded, and every checkout then timed out for a minute. A set with more aggregates than fitted stayed cold for good, without any sign.

**Cause.** Each cache was limited to half of the replica's graph, and a list to 32 windows and 64 sets of tiles. The old and the new version had to share that. A task counted as built whatever it had stored.

**Fix.**

- A run of a set's task marks the window or the tiles with a `CacheClaim`, which expires 30 s behind the horizon. The share and the counts apply only to unclaimed entries, and nothing evicts a claimed one.
- A build exceeds the share only while 5/4 of the reserve remain. The reports suggested the limit of 7/8, with which one large `PUT` would have stopped all upserts. A complete aggregate grows down to 7/8, as before.
- A set's build replaces a window that a query has abandoned for its size.
- A build reports a lack of memory. The `PUT` of a replacement then fails with `LIMIT_EXCEEDED`. For any set, the node logs a warning, counts it in `storage_oversized_aggregates`, and repeats the build.

**Not done.** `problems` does not name such aggregates. Those of a removed query are still freed only when the horizon passes them, since other texts and queries may share them.

**Cost.** The aggregates of large sets take more memory. A node that is short of memory refuses a replacement with new queries over long lists.

**Test.** `test_replaced_set_with_many_aggregates_of_one_hub_is_warm` in `tests/cluster/queries/test_aggregate_builds.py`, `test_set_is_not_replaced_if_its_aggregates_do_not_fit` in `tests/cluster/memory/test_aggregate_memory.py`,
and `WindowsOfQuerySetsExceedTheShareAndTheCountOfOtherWindows` in `src/graph/distinct/distinct_count_test.cc`. No checkout failed in the scripts of either tester.
