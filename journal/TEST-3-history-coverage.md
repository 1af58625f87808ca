# TEST-3: CI's recorded history checks no deadline or freshness (open)

**Found in** the project's records (D34 to D37). CI runs four of the scenarios, with `--skip-timing`. Some tests were loosened, and some reports of
ThreadSanitizer suppressed, after failures.

No fix was attempted. The timing checks need a stage that runs alone, and first a fix of PROMISE-6, which they detect.

**Test.** `test_recorded_history_checks_timing_and_every_kind_of_fault` in `tests/known_bugs` is an expected failure.
