# PROMISE-122: a failed conversion in an unselected member invalidates the message (open)

**Found by.** A model tester of the fix of LOSS-78. 0.2.0 applies the message and removes the value.

**Symptom.** `last([s IN value.scores | toInteger(s.risk)])` makes `{"scores": [{"risk": "n/a"}, {"risk": null}]}` invalid.
So does a failed conversion in the second operand of a `nullIf` whose first is an explicit null.

**Cause.** `conversion_error` belongs to the scope, not to the member, and `close_member_scope` passes on that of every member.

**Fix.** None. It needs a tag for a failed conversion on a null, and every reader of a tag assumes that it means a missing field.
The forms and a workaround are under known issues with nulls.

**Failed attempt.** Clearing `conversion_error` in `finish_operand` corrected the symptom, but also discarded the selected member's own error:
`head([r IN value.risks | toInteger(r)])` then removed the value for `["n/a", null]` without a report, which is worse than an invalid message.
A separate fix for `nullIf` was not attempted.

**Cost.** None.

**Test.** `test_failed_conversion_in_an_unselected_member_is_ignored`, a strict expected failure.

**Closed.** [Reading an absent field is an error](../design/mapping-absent-fields.md), a failed conversion fails at once, and every null removes the property. The tracking of nulls is deleted.
