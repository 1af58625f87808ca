# PROMISE-99: an earlier conjunct did not guard a row's computed key

**Found by** a model tester of queries; 0.2.0 has it too. `UNWIND $rows AS row MATCH (a:Account) WHERE row.n <> 0 AND a.id = 1 / row.n` failed with a division by zero.
`row.kind = 'account' AND a.id = row.id` failed for a row of another kind.

**Cause.** The planner bound all keys before it placed any filter. Element ids had the same order.

**Fix.** Before a key or element id that depends on the row, `MatchProgress::guard_key` places the earlier conjuncts that are ready and need no further round or subquery.

**Rejected.** The new order at every cluster version. It changes the plan hash of queries that work in 0.2.0, so they would fail with `UNAVAILABLE` during a rolling upgrade.

**Remains.** Until the cluster version is 3, the order is that of 0.2.0. As for any other filter, a conjunct that needs a round or a subquery runs after the local ones.

**Test.** The cases with "an earlier conjunct guards the" at the end of `tests/queries/clauses.cases`.

**Cost.** Not measured. The same operators run in another order.
