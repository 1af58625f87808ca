# PROMISE-92: a sequencer kept deleted data beyond a short `erasure_delay_ms`

**Found by** a model tester of the operator's tools. **Partly fixed.**

**How it showed.** With `erasure_delay_ms = 9000`, a restarted sequencer still held a deleted id after 9.4 s. In the simulator, the slowest of 40 deletes took 13 s, also without a restart.

**Cause.** The log is trimmed only at trim points, which were `snapshot_interval_ms` apart (5 s by default) whatever the delay. Erasure can wait for two of them.

**Wrong guess.** Segments are retired only during a trim, which looked like a wait for a checkpoint. With a delay of 60 s, the slowest delete took about half of it, also with restarts.

**Fix.** Trim points are at most a 24th of `erasure_delay_ms` apart, or 125 ms if that is more.

**What remains.** The trimmer runs once a second, and erasure takes several of its runs. In the simulator, 40 deletes met delays of 8, 9, 12 and 20 s, but not those of 4 to 7 s.
Refusing such delays would stop nodes whose configuration starts today. `tests/known_bugs/test_short_erasure_delay.py` shows it.

**Test.** `LongSnapshotIntervalDoesNotDelayErasure` in `src/storage/resource_limits_test.cc` fails without the fix.

**Cost.** More trim points if `erasure_delay_ms` is below 24 times `snapshot_interval_ms`, which is 2 minutes by default.
