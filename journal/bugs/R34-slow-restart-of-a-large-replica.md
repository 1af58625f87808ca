# R34: a large replica restarts in more than 20 s (open)

**Found in** the project's records. No new fix was tried.

**Symptom.** A replica with 416 million edges took 26 to 54 s, and would take about 75 s with its longest WAL.

**Cause.** It loads a checkpoint of 28 GB, and keeps [a longer WAL](../design/checkpoint-write-ratio.md) to bound the checkpoints' writes.

**Suggested fix.** Incremental checkpoints.

**Test.** The expected failure `test_replay_does_not_grow_with_the_replica` shows the longer WAL: a replica with 8 MiB of values replays over twice its `checkpoint_max_wal_bytes` of 128 KiB, all below the horizon.
With `checkpoint_max_write_ratio` 0 it passes. Only the large scale shows the time of the checkpoint's load.
