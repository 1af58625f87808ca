# PROMISE-134: a repaired bulk load was reported as conflicting

**Found by** `test_load_survives_faults`, once in CI and in none of 200 repetitions, before the release of bulk loads. The commit failed with
"the 5 stored runs of 501 rows differ from the 5 runs of 501 rows", which is not retryable. Nothing was lost, and another commit would have succeeded.

**Cause.** A run counts as stored when its file is synced, but the repair that fetched it is removed only after the flush of all partitions.
A report in between took a repair with the full count of runs for one with the wrong runs.

**Fix.** A partition whose totals match has no conflict.

**Test.** `BulkLoadTest.ReportsNoConflictAtAnyMomentOfARepair` asks for a report every 100 µs.
