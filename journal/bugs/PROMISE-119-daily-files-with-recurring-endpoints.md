# PROMISE-119: new daily files with recurring endpoints were refused after an upgrade

**Found by** a model tester of the fixes of LOSS-79 and WRONG-73 to 76. After 0.2.0 had numbered one day's payments, the files of the next four days were refused as resembling them, although their row counts and values differed.

**Cause.** The fix of WRONG-76 compared only endpoints, at every offset. Sorted files align, and so do five pairs among thousands of parallel edges, by chance.

**Fix.** That fix is undone.

**Failed attempts.** None was built. By its endpoints, a new file cannot be distinguished from a corrected one, so a narrower rule would be another heuristic.

**Cost.** WRONG-76 is open again.

**Test.** `test_daily_file_with_recurring_endpoints_is_new` in `tests/cluster/test_import_changed_files.py`.
