# PROMISE-140: `count(DISTINCT ...)` fails where `count` succeeds

**Found by** a model tester of aggregates.

**Symptom.** A division that an earlier `WHERE` guards raised `EVALUATION_ERROR`. A filter of some thousand steps on each of 2,000 edges got `LIMIT_EXCEEDED`.

**Cause.** `add_condition` joins successive filters into one `AND`, which continued after a null, and moved it before the filters that read no edge. The distinct reader
evaluated all edges of a slice on one step allowance.

**Fix.** The reader evaluates the joined filters one by one, each with its own step limit, and stops at the first that is not true. An earlier filter that reads no edge moves into
the condition too, or prevents the rewrite. That changes the plan, so it applies from cluster version 5. Each edge has its own allowance. A count whose condition takes more than one
row's steps in one slice ends, and its edges become rows, between which the scan can pause.

**Cost.** Such a count is not stored, and each query evaluates its condition for all edges.

**Test.** `tests/queries/rewrite_errors_test.cc` compares combinations of patterns, guarded filters and results with the plan that has no planner rule. It is a sample:
it does not show that every rule applied to some query. It found no further fault.
