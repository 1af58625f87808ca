# PROMISE-38: each new session of a transactional topic stalled for seconds

**Found by.** A model tester of the check for compacted messages.

**Symptom.** With 240 partitions and transactions, a handover raised `age_ms` to 6,857.

**Cause.** The scan for transaction markers started at each partition's first gap, and waited for the running fetch of
the others. So the partitions took about 30 ms each, one after another.

**Fix.** The first gap starts the scans of all partitions. In the same run, `age_ms` peaked at 745.

**Test.** `test_markers_of_all_partitions_are_fetched_together`.

**Cost.** After a session's first gap, partitions without transactions also prefetch about 1,000 messages twice.
