# PROMISE-147: the query statistics mislead after faults

**Found by** model testers of the console and of the manual. **Open; no fix was tried.**

**Symptom.** `RETURN 1` had a `p50_ms` of 1,900 after its wait for an epoch timed out. Features of one name in two query sets shared a row. After a gateway's restart its
calls were missing, without a notice.

**Cause.** The coordinator sets `start_time` on arrival, and resets it only when the queries start, but every call adds a latency sample. The causes of the other two were
not examined.

**Suggested fix.** Add no sample for a query that never started. Key a row by set and name, and report the period that each gateway covers.

**Test.** `test_latency_statistics_exclude_the_wait_for_an_epoch`, an expected failure for the latency.
