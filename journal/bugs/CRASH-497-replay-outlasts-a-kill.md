# CRASH-497: after a kill of all replicas under load, the replay outlasts the recovery limit (open)

**Found by** a model that reviewed [the recovery check](../design/recovery-check.md), which had counted the replay as part of the outage.

**Symptom.** Three storage nodes share one CPU with the other servers, at 70% of the capacity, and all are killed. After an outage of 7 s, bounded queries failed for 24 s against a limit of 10.9 s. After one of 1 s they failed for over 38 s against 5.9 s.

**Cause.** A checkpoint is the state at the horizon, so a restart replays at least `retention_ms` of the WAL. After the outage of 7 s that took 15 s, in which the backlog grew.
With `retention_ms` 5,000 it took up to 5.3 s, and one of six outages failed. R34 is the same cost for large replicas.

**No fix was attempted.** It needs checkpoints above the horizon, which changes their format, and the bug was found within the last hour of the round.

**Test.** `OUTAGES=7 scripts/check-recovery DIRECTORY streams.kill-partition` fails. That needs a CPU of its own for minutes.
In CI, the expected failure `test_replay_is_bounded_within_the_retention` counts the replay instead: 2 MiB of updates are replayed although `checkpoint_max_wal_bytes` is 128 KiB. With `retention_ms` 500 it passes.
