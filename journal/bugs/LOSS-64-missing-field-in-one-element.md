# LOSS-64: a field that one list element lacked erased a stored value

**Found by.** A model tester of the fix of PROMISE-89.

**Symptom.** `last(coalesce([i IN value.items | i.amount], []))` removed the property for `{"items": [{"amount": 5}, {}]}`. So did a list behind a `CASE`, and one of
map projections. 0.2.0 removes it too (LOSS-18).

**Cause.** A `coalesce` or `CASE` that gives a list discards its causes, so only the null's tag remained. `record_null_origin` ignored the tag if any element had the field.

**Fix.** That exemption applies only in the `WHERE` of an iteration (`is_in_where`).

**Cost.** A `when` that is null because it reads such an element, as `[i IN value.items | i {.n}][0].n > 5`, makes its message invalid if no entry matches, as `value.items[0].n > 5`
does. It was skipped silently.

**Test.** `FieldThatOneElementLacksLeavesAPropertyUnchanged`, which fails without the fix.
