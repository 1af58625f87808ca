# LOSS-78: an unrelated missing field hid an explicit null (partly open)

**Found by.** A model tester of the Kafka source. 0.2.0 removes the value.

**Symptom.** `last([s IN value.scores | s.risk])` left the property unchanged for `{"scores": [{}, {"risk": null}]}`. So did a
filtered list, a lookup table, `head`, `reduce` and `nullIf`.

**Cause.** Missing fields belonged to the scope, not to the resulting null.

**Fix.** In a property, each member, key and accumulator that a missing field made null has a tag. Selecting an untagged member discards
the other missing fields (`finish_operand`), unless one may have changed an untagged value. A `when` is unchanged.

**Failed attempt.** Applied to expressions with a quantifier, or with a `coalesce` in an iteration, the rule newly disagreed with a
reference model in 6 of 720,000 generated cases. Those expressions keep all causes (`needs_all_causes`).

**Open.** The forms under known issues with nulls;
`tests/known_bugs/test_kafka_computed_nulls.py` has expected failures.

**Cost.** More calls for each member, key and step in the second evaluation that follows a null; not measured.

**Test.** `test_selected_explicit_null_removes_a_property`, which fails without the fix.

**Closed.** [Reading an absent field is an error](../design/mapping-absent-fields.md), a failed conversion fails at once, and every null removes the property. The tracking of nulls is deleted.
