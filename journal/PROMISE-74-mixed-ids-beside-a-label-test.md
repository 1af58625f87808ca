# PROMISE-74: ids of several labels were refused beside a label test

**Found by** a model tester of the fixes of PROMISE-49 and PROMISE-60. `WHERE n.id IN $ids AND n:Card` with `["c1", 1]` has rows in 0.2.0, and failed; an unreleased regression.

**Cause.** A comparison that is bound after the narrowing got the ordinary check with the narrowed type, which requires that type of every value.

**Fix.** It gets the ordinary check with the type from before the narrowing, as in 0.2.0. In addition, one of its values, or of its `OR` on the same property, must have the
narrowed type.

That second check runs before any row, on the values that pass the guards of PROMISE-90. It cannot know what a filter on stored data removes. If it fails for a computed
operand, the query therefore runs with the second plan of PROMISE-2, which checks that operand in each row.

**Rejected.** The check in each row as the first plan refused mixed ids after any `WHERE`. The check before any row alone refused ids that no row reaches.

**Test.** The cases that begin with "a label test" and "a filter" in `tests/queries/typing.cases`.

**Cost.** The second plan is not cached and runs on a worker. It needs cluster version 3; before that, the first error stands.

**Remains.** Mixed ids from an aggregate, such as `collect(row.id)`, are unknown before the query runs. They keep the check in each row and fail, although the query has rows
in 0.2.0. So do computed mixed ids after a `WHERE` in a query that needs the second plan. The first has an expected failure in `tests/known_bugs/test_narrowed_types.py`.
