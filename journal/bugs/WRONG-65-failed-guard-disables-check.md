# WRONG-65: a step limit or an error in a guard disabled the typing check

**Found by** a model tester of the fix of PROMISE-90; an unreleased regression from 5d85635. With 3,000 integer ids and 3,000 excluded ones,
`UNWIND $ids AS id MATCH (n) WHERE n:Card AND n.id = id AND NOT id IN $done` counted 0 instead of failing. So did a batch in which a guard divides by zero for one row.

**Cause.** One expression computed the values and their guards. Any error in it made the values unknown, which passes. The guards of an enclosing `CASE` also ran after the inner ones.

**Fix.** The values without guards have an expression of their own. If the guards fail and no value at all has a possible type, the query runs with the second plan,
which checks the rows that reach the comparison. Enclosing guards run first.

**Rejected.** Replacing all evaluation of guards by the second plan. A correct query with a false guard would then be uncached, need an upgraded replica, and fail if the guard is in a later clause.

**Partly undone.** The second plan refused correct queries whose later clause removes the mistyped ids (PROMISE-110). Now a guard that raises an error or exceeds
`max_expression_steps` makes the query pass, as part of WRONG-47. Guards within that limit, such as `NOT id IN $done` above, are still checked.

**Test.** `test_large_batch_is_checked` in `tests/cluster/test_deferred_checks.py`, and "an error that an enclosing CASE excludes does not disable the check" in `tests/queries/typing.cases`.

**Cost.** One more pass over the values when a guard fails.
