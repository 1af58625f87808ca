# WRONG-47: fields, unwound ids and alternatives still matched nothing before a later label

**Found by** a model tester of the fix of WRONG-33. With text for an `int` id, `n.id = $payment.account`, `UNWIND $ids AS id ... n.id = id` and
`n.id = '1' OR n.id = '2'` counted 0 before `MATCH (n:Account)`.

**Cause.** The later clause checked a copy of the comparison, so a check for each row was discarded with it. An `OR` was skipped.

**Fix.** The binder collects the constants that a conjunct compares with one property: literals, parameters and their fields, also through an alias,
`UNWIND`, `IN` and `OR`. They are checked together before the query runs. A computed value, such as `toString($id)`, is not checked again.

**Test.** The last cases of `tests/queries/typing.cases`. **Cost.** One more pass over such a list, up to its first possible value.
