# PROMISE-113: a backup with many edge properties did not restore into an equal cluster

**Found by.** A model tester of the fix of CRASH-66, which caused it; no release has it.

**Symptom.** A schema that had grown to 25,600 edge properties in two changes got `THROTTLED` in `restore`, at each attempt.

**Cause.** One change could take only a quarter of the available memory, and a restore sends the whole schema at once.

**Fix.** The first schema of a cluster may take all memory above the reserve. Later changes keep the quarter, since several can precede a node's next report.

**Test.** `test_first_schema_may_take_all_memory_above_the_reserve`.
