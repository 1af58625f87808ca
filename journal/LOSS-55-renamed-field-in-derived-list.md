# LOSS-55: a renamed field in a derived list skipped messages silently

**Found by.** A model tester of the fix of LOSS-53.

**Symptom.** `any(c IN [value.billing_country, value.shipping_country] WHERE c = 'NG')` skipped every message after one field was renamed. So did a
quantifier over a list of derived maps, and any list comprehension over 300 large items.

**Cause.** A field that was missing in the list expression was not attributed to the undecided element, so one decided element hid it. The third case was the overflow of PROMISE-72.

**Fix.** An element whose `WHERE` is null without reading a missing field itself inherits the missing fields of the list expression. As before, a field that some element has is not missing.

**Open.** A list comprehension over the result of another one misses the field if another operand of its `WHERE` decides one element. The tracking does not know which value of a derived map
came from which field. Attributing all of them would make a message invalid for an absent field that the `WHERE` never reads, although the condition is false and not null.
`tests/known_bugs/test_kafka.py` has the case.

**Test.** `DecidedElementDoesNotHideAMissingFieldOfADerivedList`.

**Cost.** An optional field in such a list needs `coalesce`, or `IS NOT NULL` in the `WHERE`.
