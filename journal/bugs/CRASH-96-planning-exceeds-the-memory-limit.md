# CRASH-96: planning a query exceeds `max_memory_bytes`

**Found by** a model tester of aggregates. **Open; no fix was tried.**

**Symptom.** A text of 104 kB with 32 conditional aggregates took 1.4 GB on the gateway and 1.1 GB on a storage node under a limit of 256 MiB. With the defaults and 60
edge types, one of 232 kB took 6.9 GB.

**Cause.** `replace_lists` copies every list for every pass, each with a field for the ranges of all passes. `compile_plan` charges no memory.

**Suggested fix.** Skip the rewrite above a bound of lists × passes × ranges, and charge compilation to the query's budget.

**Test.** `test_planning_stays_within_max_memory_bytes`, an expected failure.
