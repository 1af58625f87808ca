# TEST-13: a test's readers could finish before its writer's first epoch

**Found by** repeating `ConcurrentFoldTest.ReadersAtDifferentEpochsAgreeWithScans` on oversubscribed CPUs. At `b49d1c7b`, 21 of 2,302 runs had too few answers from tiles. No answer was wrong.

**Cause.** The writer waited for the readers, but they did not wait for it. Tiles serve only epochs from the start of the list's log, so a preempted writer left the reads older than that.

**Fix.** The writer applies one epoch for each read, and a read waits for the epochs of all earlier ones. The assertions are unchanged. None of over 2,400 runs failed.
