# CRASH-71: many edge types without properties ended a storage node

**Found by.** A model tester of the fix of CRASH-66. 0.2.0 has it.

**Symptom.** 1,000 such types ended a node with 256 replicas and 400 MiB, also at its restart.

**Cause.** A type takes about 1.2 KiB in each replica, and that fix counted only properties.

**Fix.** Each new type is charged 1,280 bytes.

**Test.** `test_schema_that_exceeds_the_memory_is_throttled[0]`.
