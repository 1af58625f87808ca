# LOSS-55: a renamed field in a derived list skipped messages silently

**Found by.** A model tester of the fix of LOSS-53.

**Symptom.** `any(c IN [value.billing_country, value.shipping_country] WHERE c = 'NG')` skipped every message after one field was renamed. So did a
quantifier over a list of derived maps, and any list comprehension over 300 large items.

**Cause.** A field that was missing in the list expression was not attributed to the undecided element, so one decided element hid it. The third case was the overflow of PROMISE-72.

**Fix.** Each null in a derived list carries the missing fields that caused it (PROMISE-89). As before, a field that some element has is not missing.

**Failed attempt.** An undecided element inherited all missing fields of the list expression. That caused PROMISE-89, and missed the field in a list comprehension over the result of
another one if another operand of its `WHERE` decided one element.

**Test.** `DecidedElementDoesNotHideAMissingFieldOfADerivedList`, and `test_renamed_field_in_a_nested_list_comprehension_is_reported`.

**Cost.** An optional field in such a list needs `coalesce`, or `IS NOT NULL` in the `WHERE`.
