# CRASH-314: a background update fails a check and discards a sliding window

**Found by** a model tester of hubs. Release 0.3.0 has no background updates.

**Symptom.** With a distinct count that has `p.id <> $payment`, the log showed `check failed: a distinct key has -1 rows`, and 7 of 40 queries timed out. No answer was wrong.

**Cause.** A background update leaves a window at a newer epoch or at later bounds than its own. It still subtracted the excluded edges, which it had found at its own.

**Fix.** It computes no result. A query's count asserts that the window is at its epoch. Tiles do not have the fault, since their builds apply no corrections.

**Cost.** None.

**Test.** `BackgroundUpdateIgnoresAnExcludedEdgeThatTheWindowLacks` in `src/graph/distinct/distinct_count_test.cc`. In the tester's script, 0 of 40 queries timed out.
