# TEST-9: a test's memory limit ignored the threads of a restart

**Found by.** A CI run.

**Symptom.** `test_first_schema_may_take_all_memory_above_the_reserve` failed once in CI, whose output was not kept. Repeated on 32 CPUs, 105 of 120 runs got `THROTTLED`,
with 112 to 120 MiB above the reserve instead of 200. On 4 to 12 CPUs, all 508 runs passed.

**Cause.** The test computed `RLIMIT_DATA` from a new node's size and then restarted the node. Recovery starts compute threads on demand, up to a count that depends on the CPUs,
and each stack of 8 MiB counts towards the limit: 155 MiB after the restart against 75 before. The refusal was correct.

**Wrong guesses.** That the size was read before the replicas existed; and that the request preceded the node's first report to the new leader. The gateway retries in that case.

**Fix.** The test sets the limit again, from the size of the restarted node. The schema, the 200 MiB and the assertions are unchanged. 120 of 120 runs pass on 32 CPUs.
A model tester confirmed that both tests with this set-up still fail without the fixes of PROMISE-113 and CRASH-72.
