# PROMISE-140: `count(DISTINCT ...)` fails where `count` succeeds

**Found by** a model tester of aggregates. **Open; no fix was tried.**

**Symptom.** A division that an earlier `WHERE` guards raised `EVALUATION_ERROR`. A filter of some thousand steps on each of 2,000 edges got `LIMIT_EXCEEDED`.

**Cause.** `add_condition` joins successive filters into one `AND`, which continues after a null, and moves it before the filters that read no edge. The distinct reader
evaluates all edges of a slice on one step allowance.

**Suggested fix.** Keep the filters sequential, and charge each evaluation's work to the slice. Compare every rewrite with the unoptimized plan, errors included.

**Test.** `test_distinct_count_fails_only_where_count_fails`, an expected failure.
