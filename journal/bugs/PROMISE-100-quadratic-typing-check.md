# PROMISE-100: the typing check made valid batch queries quadratic

**Found by** a model tester of the fix of PROMISE-90; an unreleased regression from 5d85635. `n:Card AND n.id = id AND NOT id IN $done` took 87 ms for 3,000 correct ids, against 2.5 ms in 0.2.0.

**Cause.** The gateway evaluated all guards for all values. `IN` scanned its list for each value, and an aliased list was computed again for each value.

**Fix.** The check hashes the list of an `IN` and computes a constant alias once. The first evaluation of the guards gets 1,024 steps and one for each 16 bytes of parameters.
Beyond that, one value of a possible type passes the check. The guards get their full limit only if there is none.

**Test.** `test_large_batch_is_checked` in `tests/cluster/test_deferred_checks.py` fails if the check of these forms is dropped at the step limit; no test measures time.
With 3,000 ids, the tester's two queries went from 85 and 32 ms to 3.5 and 5.3 ms. With the label in the pattern, they take 2.9 and 4.5 ms (medians of 21 runs on shared CPUs).

**Cost.** An id of the right type that only an expensive guard excludes hides the mistyped ones; see WRONG-47.
