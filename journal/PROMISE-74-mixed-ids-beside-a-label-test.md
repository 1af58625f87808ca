# PROMISE-74: ids of several labels were refused beside a label test

**Found by** a model tester of the fixes of PROMISE-49 and PROMISE-60. `WHERE n.id IN $ids AND n:Card` with `["c1", 1]` has rows in 0.2.0, and failed; an unreleased regression.

**Cause.** A comparison that is bound after the narrowing got the ordinary check with the narrowed type, which requires that type of every value.

**Fix.** It gets the ordinary check with the type from before the narrowing, as in 0.2.0. In addition, one of its values, or of its `OR` on the same property, must have the
narrowed type.

**Rejected.** That second check runs before any row. For a computed operand it would also judge the values that a filter removes, and refuse a batch without cards after
`WITH row WHERE row.kind = 'card'`. After an earlier `WHERE`, and for a single or unknown value, such an operand therefore keeps the check in each row. A value of another label
that reaches it is an error, as it is for `MATCH (n:Card)`.

**Test.** The last seven cases of `tests/queries/typing.cases`, three of which failed. **Cost.** None.

**Remains.** That error is open: the query has rows in 0.2.0. It has an expected failure in `tests/known_bugs/test_narrowed_types.py`.
