# CRASH-490: a query set stores no aggregate of a costly expression

**Found** while writing the test of [CRASH-365](CRASH-365-moved-replica-is-cold.md). **Open; no fix was tried.**

**Symptom.** A set summed a list comprehension of 200 elements over each of a hub's 50,000 edges, which had distinct values. The `PUT` succeeded, and every execution read all edges. With 20 elements, none read an edge.

**Cause,** by reading. A tile is built in one step, so `TileUpdater::build_tile` marks it as unsupported beyond `kMaxBuildWork`. Reads scan such tiles, and the build still counts as complete.

**Option.** A tile's build would have to be resumable. A higher limit would lengthen the step for which the writer and queries wait.

**Workaround.** Store the expression's value as a property of the edge.

**Test.** `test_stored_query_with_a_costly_expression_does_not_scan_a_hub`, an expected failure.
