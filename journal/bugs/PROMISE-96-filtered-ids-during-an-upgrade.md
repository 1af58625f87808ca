# PROMISE-96: ids that a filter on stored data removes failed a query during a rolling upgrade

**Found by** the model that wrote the fix of PROMISE-90, of which it was an unreleased regression. At cluster version 2,
`UNWIND $rows AS row MATCH (a:Account {id: 1}) WHERE a.country = 'FR' MATCH (a)-->(n) WHERE n:Card AND n.id = row.id` failed with `EVALUATION_ERROR` for an integer id,
although the filter removes every row. 0.2.0 answers it.

**Cause.** The check in each row was part of the guarded plan of PROMISE-2, which needs cluster version 3.

**Fix.** It has a plan of its own (`src/query/optimizer/deferred_checks.h`) at every cluster version. A storage node of 0.2.0 reads the comment that identifies this
plan as an ordinary comment, compiles another plan and declines. The gateway then asks the next replica.

**Rejected.** Omitting the check at cluster version 2: a mistyped id would match nothing until the last node is upgraded.

**Test.** `QueryCases.TypingRulesApplyDuringARollingUpgrade` in `tests/queries/query_case_test.cc`.

**Cost.** As for every plan that differs from that of 0.2.0, the query fails with `UNAVAILABLE` on an upgraded gateway while a partition that it reads has no upgraded replica.
