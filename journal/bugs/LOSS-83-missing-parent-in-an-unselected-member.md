# LOSS-83: in a `coalesce`, a missing parent in an unselected member hides an explicit null (open)

**Found by.** A model tester of the fix of LOSS-78. 0.2.0 removes the value.

**Symptom.** `coalesce({card: value.card.risk, bank: value.bank.risk}[value.kind], value.risk)` leaves the property unchanged for
`{"kind": "card", "card": {"risk": null}}`.

**Cause.** `has_null_subject` belongs to the scope, not to the member, so `coalesce` takes the selected null for a field of a null.

**Fix.** None. It needs a second kind of tag on a null, and every reader of a tag assumes that it means a missing field.
The form is under known issues with nulls.

**Failed attempt.** Clearing `has_null_subject` in `finish_operand` corrected the symptom, but also discarded the selected member's own flag:
`coalesce({card: value.before.risk}[value.kind], value.risk)` then removed the value for `"before": null` and a missing `risk`.

**Cost.** None.

**Test.** `test_coalesce_ignores_a_missing_parent_in_an_unselected_member`, a strict expected failure.

**Closed.** [Reading an absent field is an error](../design/mapping-absent-fields.md), a failed conversion fails at once, and every null removes the property. The tracking of nulls is deleted.
