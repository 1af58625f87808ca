# PROMISE-56: a placeholder beside an alternative still halted a mapped source (never released)

**Found by.** A model tester of the fix of PROMISE-35.

**Symptom.** `value.limit = 'unlimited' OR 100 < value.limit` made each message with a small number invalid. So did an
alternative with an `AND` or a conversion.

**Cause.** The exemption matched one syntactic form: direct operands of one `OR`, with the field on the left.

**Fix.** That form is deleted. The mapping collects, for each field, the types and texts that all its conditions compare it with
(`collect_field_usages`). A value among these is never a mismatch, wherever the comparison stands.

**Limit.** `value.f = 'unlimited'` as the only test of a numeric field is still an error. The mapping and the message equal
those of a producer that has changed a text field to a number (LOSS-19).

**Test.** `ValueThatTheMappingExpectsIsNoTypeMismatch`.

**Cost.** None measured.
