# PROMISE-92: a sequencer kept deleted data beyond a short `erasure_delay_ms`

**Found by** a model tester of the operator's tools. **Partly fixed.**

**How it showed.** With `erasure_delay_ms = 9000`, a restarted sequencer still held a deleted id after 9.4 s. In the simulator, the slowest of 40 deletes took 13 s, also without a restart.

**Cause.** The log is trimmed only at trim points, which were `snapshot_interval_ms` apart (5 s by default) whatever the delay. Erasure can wait for two of them.

**Wrong guess.** Segments are retired only during a trim, which looked like a wait for a checkpoint. With a delay of 60 s, the slowest delete took about half of it, also with restarts.

**Fix.** Trim points are at most a 24th of `erasure_delay_ms` apart, or 125 ms if that is more.

**Second fix.** In the simulator, storage nodes still kept a value for 7 s with a delay of 4 s, and for 8.2 s with one of 8 s. Three fixed times ignored the delay:

| Time | Was | Is at most |
| --- | --- | --- |
| Lazy sync of empty epochs, which the sequencers' trim waits for | 3 to 4 s | Two thirds of the retirement interval |
| Period of the checkpointer's checks | 1 s | A quarter of it |
| Spread of a round of checkpoints, at whose end the WAL is trimmed | Up to 120 s | A 16th of it |

The spread grows with the graph, so it also broke longer delays: 12 s with 4 MB of data. The retirement interval was a third of the delay and at least 1 s. Below a delay of 30 s it now leaves
2.5 s for fixed latencies, down to 250 ms. In the simulator, 30 deletes each met eleven delays from 2 to 48 s, with `retention_ms` at 100 and at a quarter of the delay. The slowest took 2 s with
delays up to 3 s, and 3 s with one of 4 s.

**What remains.** A sequencer needs up to four runs of its trimmer, which are 500 ms apart. They cannot be closer, because two runs must outlast a delayed report of a replica's previous incarnation.
Refusing shorter delays would stop nodes whose configuration starts today. `tests/known_bugs/test_short_erasure_delay.py` shows it with a delay of 1 s.

**Tests.** `LongSnapshotIntervalDoesNotDelayErasure` and both cases of `ErasureTest` in `src/storage/resource_limits_test.cc` fail without their fix.

**Cost.** None by default. More trim points if `erasure_delay_ms` is below 24 times `snapshot_interval_ms`, less spread below 96 minutes, and more checkpoints and syncs below 30 s.

**Closed.** `init`, `config generate` and a `--set` that changes the value refuse a delay below 10 s. A node cannot tell an edited configuration file from an old one,
so it starts with a warning and keeps the value: raising it silently would erase later than before.
