# PROMISE-74: ids of several labels were refused beside a label test

**Found by** a model tester of the fixes of PROMISE-49 and PROMISE-60. `WHERE n.id IN $ids AND n:Card` with `["c1", 1]` has rows in 0.2.0, and failed; an unreleased regression.

**Cause.** A comparison that is bound after the narrowing got the ordinary check with the narrowed type, which requires that type of every value.

**Fix.** It gets the ordinary check with the type from before the narrowing, as in 0.2.0. In addition, one of its values, or of its `OR` on the same property, must have the
narrowed type.

That second check runs before any row, on the values that pass the guards of PROMISE-90, whose second plan handles filters on stored data. The binder follows
the values through `collect`, `min`, `max` and the columns of `CALL`. Values that are unknown before the query runs, such as `$ids[a.id]` or
`collect(row.id)[0..5]`, get only the check of 0.2.0.

**Rejected.** The check in each row as the first plan refused mixed ids after any `WHERE`. Kept only for unknown values, it still refused a correct
query if one row had only ids of another label. The check before any row alone refused ids that no row reaches.

**Test.** The cases that begin with "a label test", "a label accepts" and "a filter" in `tests/queries/typing.cases`.

**Cost.** The gateway evaluates the argument of such an aggregate once more. An unknown value that is mistyped in every row matches nothing, as in 0.2.0; see WRONG-47.
