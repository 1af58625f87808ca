# CRASH-72: thousands of empty indexes ended a storage node

**Found by.** A model tester of the fix of CRASH-71. 0.2.0 has it.

**Symptom.** 8,000 indexes on an empty graph ended a node with 60 replicas and 400 MiB, also at its restart.

**Cause.** The check of CRASH-66 counted only edge types and their properties. In one run with 60 replicas, an empty index took 986 bytes in each, and a label 315.

**Fix.** The check charges both.

**Test.** `test_empty_indexes_that_exceed_the_memory_are_throttled`.
