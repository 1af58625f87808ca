# PROMISE-90: a part that no row reaches fails the whole query

**Found by** a model tester of the fix of PROMISE-74; an unreleased regression from 5cc4fe7 and 8f26493. With integer ids for `Account` and string ids for `Card`, a list of
account ids failed with `EVALUATION_ERROR` where one part of the query compared it with the id of a card: behind a false guard, in a branch of a `UNION`, in an
`OPTIONAL MATCH` or in `EXISTS`. These queries have rows in 0.2.0.

**Cause.** `src/cypher/binder/narrowing_check.cc` required one value of the narrowed type before the query ran, whatever enclosed the comparison. Also, `has_filter_` stayed
set from one branch of a `UNION` to the next.

**Fix.** `GuardTracker` records the conditions that depend only on parameters and unwound values, and the check tests only the values that pass them. Where another part
of the query compares the same expression under no further guard, the types of that part are allowed too. `has_filter_` ends with its branch.

The gateway cannot evaluate a condition on stored data. If a check fails in a query that may have one, the query therefore runs with a second plan
(`src/query/optimizer/deferred_checks.h`), in which only the comparisons of the failed checks test their operand in each row. If no row reaches them, the result
does not depend on the operand. Parts with different guards share their types for the values that pass the guards of both.

**Rejected.** Omitting the check in branches and subqueries, or after a filter: a mistyped id there would match nothing again.

**Still an error.** A row reaches the comparison, and a condition on stored data would remove it later. Nothing distinguishes that from a mistyped id. A literal or
a static type that the label never has fails behind any guard, as it does in the first pattern.

**Not a bug.** `CALL { MATCH (c:Card) RETURN c } RETURN c.country` is null in 0.2.0 and now fails. The docs of 0.2.0 require that error; see WRONG-7.

**Test.** The cases from "a false guard exempts an id from the narrowed type" on in `tests/queries/typing.cases`, and `tests/cluster/test_deferred_checks.py`.

**Cost.** The gateway evaluates such guards once more for each unwound value, within the limit of PROMISE-100. The binder copies up to 8,192 subexpressions of a statement; beyond that, guards are ignored.
The second plan is not cached, runs on a worker, and may scan a label where the first has a key. In a query with several nodes, a mistyped id before or beside
a later label now fails only once a row reaches it, so not on an empty graph.
