# PROMISE-71: reads failed for a moment after closing had stalled

**Found by** a full run of the tests, in which two unrelated tests got a 503 once each. A model tester had seen the first error as a lead. Both were unreleased regressions of the fix of
WRONG-11, since which a gateway reads the epoch whose close the log records.

| Error | Cause | Fix |
| --- | --- | --- |
| `STALE_SNAPSHOT`, "by another server's clock" | That epoch takes the age of the last empty epoch behind it, but the cross-check of the age still used its own time. | The cross-check uses the time of the epoch whose age was taken. |
| `UNAVAILABLE`, "no longer retains epoch" | After a stall longer than `retention_ms`, one entry both recorded a new close and moved the horizon past the old one. A replica could apply it before the gateway. | The horizon stays at the close that the committed log records. |

**Test.** `test_reads_succeed_while_an_idle_partition_resumes`. With a pause of 3 s and a retention of 1 s, the code before showed the first error in 8 of 8 runs and the second in 1 of 8, and
the fixed code neither in 16.

**Cost.** After such a stall, the horizon advances one entry later.
