# R30: the p99 exceeds 50 ms on separate machines (open)

**Found in** the project's records. No new fix was tried.

**Symptom.** With 12 billion edges the p99 was 88 ms, and 0.019% of the queries failed; in the worst minutes, 206 ms and 0.32%. At three sites no rate met 50 ms.

**Cause.** [Mostly oversubscribed hosts and a slow network](../design/time-table-after-speed-changes.md#what-stands-in-the-way): the least starved drivers had a p99 of 52 ms.

**Suggested fix.** None yet; it takes quieter hosts to learn more.

**Test.** None, since only separate machines with oversubscribed hosts show it, and no count stands for it. A p99 on CI's loaded machine would measure that machine, so no small run was made.
