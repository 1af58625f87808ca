# LOSS-63: a CASE with a computed default erased a stored value

**Found by.** A model tester of the Kafka source.

**Symptom.** `CASE WHEN value.status = 'blocked' THEN 'high' ELSE CASE WHEN value.score > 90 THEN 'medium' END END` removed the property for `{"score": 5}`.
The equivalent flat `CASE` left it unchanged. 0.2.0 removes it in both forms (LOSS-18).

**Cause.** `null_causes.cc` tracked the tests of a `CASE` only if its default was the literal null.

**Fix.** It tracks them if the mapping's text can make the default null: through another `CASE`, `nullIf` or a lookup table, also inside a function or operator.
A `CASE` that is the default shares the outer one's scope, so its `THEN null` still removes the value.

**Unchanged.** `ELSE value.risk` with `"risk": null` removes the value, since that null is explicit. The manual now says so.

**Cost.** As in a flat `CASE`, a failed conversion in such a test makes the message invalid if the result is null.

**Test.** `MissingFieldInATestIsTrackedThroughAComputedDefault`, which fails without the fix.
