# CRASH-150: the plans of waiting queries end a gateway

**Open after one attempt.**

**Found by** a model tester of the fix of [CRASH-111](CRASH-111-grants-of-waiting-queries.md). 0.3.0 has it too.

**Symptom.** A gateway has a limit of 512 MiB and 8 workers, and storage is paused. It receives 500 requests of 20 queries, 1.7 kB each, that differ in a literal.
It ended in 6 of the tester's 7 runs, most often with `std::bad_alloc`. One exit was SIGSEGV and one had no message; those were not analysed.
With 100 queries of 120 bytes per request, each with its id as a literal, it ended in 3 of 9 runs. The same loads with repeated texts succeed.

**Cause, from the code.** Each waiting statement holds its own plan, which the limit of the plan cache does not cover. Nothing charged it.
[CRASH-96](CRASH-96-planning-exceeds-the-memory-limit.md) differs: there, the planning of one large text exceeds the limit.

**Attempt.** A request without a grant now needs 256 KiB of spare memory before each compilation. That is kept, since it completes CRASH-111's fix, but the gateway still ended in 19 of 20 runs of the test.
So there is a further cause, which was not traced. The requests' buffers and the queued copies of their texts are candidates.

**Workaround.** Pass values as parameters, so that queries share their plans.

**Test.** `tests/known_bugs/test_waiting_plans.py`. It is not strict, because the exit depends on a race with the memory measurement. It passes if all requests have the same 20 texts.
