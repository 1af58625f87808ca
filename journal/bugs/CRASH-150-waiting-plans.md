# CRASH-150: the plans of waiting queries end a gateway

**Found by** a model tester of the fix of [CRASH-111](CRASH-111-grants-of-waiting-queries.md). 0.3.0 has it too.

**Symptom.** A gateway has a limit of 512 MiB and 8 workers, and storage is paused. It receives 500 requests of 20 queries, 1.7 kB each, that differ in a literal.
It ended in 6 of the tester's 7 runs, most often with `std::bad_alloc`. One exit was SIGSEGV and one had no message; those were not analysed.
The same loads with repeated texts succeed.

**Cause, from the code.** Each waiting statement holds its own plan, and three kinds of plans were not charged:

- A request got its grants on arrival, but its texts waited in the compiler's queue. Requests without grants took the memory meanwhile, and the granted texts were then compiled without a check.
- A text without a grant was charged 256 KiB, whatever its plan took.
- Each worker's plan cache could grow to 32 MiB, whatever the process's limit. Distinct texts reach that without any waiting.

**Failed attempt.** Only the charge of 256 KiB. The gateway still ended in 19 of 20 runs.

**Fix.** A compilation is charged what it allocates ([CRASH-96](CRASH-96-planning-exceeds-the-memory-limit.md)). Only the first 32 plans of a gateway's only request have a grant.
A request that has waited keeps its grants only if they still fit. A plan cache halves, down to 2 MiB, when a compilation is refused or when less than four times its size is spare.
The parts were not tested separately. The tester's load then passed in 12 of 12 runs.

**Cost.** A server that is short of memory compiles more often, and may refuse a new text with `THROTTLED`.

**Test.** `test_waiting_queries_with_distinct_texts` and `test_plan_cache_shrinks_to_the_spare_memory` in `tests/cluster/memory/test_plan_memory.py`.
