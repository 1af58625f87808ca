# CRASH-451: a long stall discards the aggregates of a busy hub

**Found by** a model tester of the core. Release 0.3.0 has it too.

**Symptom.** A hub with 3 million edges received 20,000 events/s while the only replica of another partition was paused. From 8 s on, 347 of 347 default reads of its stored set timed out.

**Cause.** The list's log of changes was cut at 16 MiB, although the closed epoch was before the cut. Tiles and windows at a position before the log's start were discarded, even if every read was of exactly that position.

**Fix.**

- The aggregate builder pins the closed epoch of 1 to 2 s ago (`Partition::pin_cache_epoch`). The changes since then may take 8 times the log's limit while the cache has spare memory.
  The delay of the pin lets the aggregates apply those changes after the stall, instead of being built again.
- A read of the epoch at which tiles or a window stand needs no log. Default reads therefore also outlast a stall that exceeds this limit, or a shortage of memory.

**Rejected.** The second part alone: any bounded read would move the aggregates away, and the end of each stall would build them again. A log without a limit of its own would take the memory of upserts in a stall.

**Cost.** In a stall, up to 128 MiB instead of 16 MiB for a hub of 0.5 to 4 million edges, within the cache's budget. Without a stall, a busy list that is shorter keeps its changes of up to 2 s.

**Result.** In the tester's script, 0 of 1,056 default requests failed in a stall of 14 s, and 0 of 380 after it. In later runs of that script, 4 timed out just after the stall. [CRASH-520](CRASH-520-bounded-read-after-the-log-limit.md) remains.

**Tests.** `test_default_reads_stay_warm_in_a_stall`, `WindowAtTheClosedEpochOutlastsTheBoundedLog`, `ReadsAlternateBetweenThePinnedAndMuchNewerEpochs` and `TilesAtThePinnedEpochOutlastALogWithoutMemory`.
