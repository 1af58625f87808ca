# PROMISE-89: an explicit null is attributed to an unrelated missing field

**Found by.** A model tester of the Kafka source. The fix of LOSS-55 caused it; 0.2.0 skips these messages.

**Symptom.** `any(a IN [value.billing, value.shipping] WHERE a IS NOT NULL AND a.country = 'NG')` makes `{"billing": {"country": null}}` invalid with "it reads a field that the message lacks".
So does a quantifier over derived maps with a missing field that the `WHERE` never reads, if another field is an explicit null. The source quarantines the message or halts.

**Cause.** In `null_causes.cc`, an element whose `WHERE` is null inherited every missing field of the list expression. The tracking did not know which value of a derived list came from which field.

**Fix.** In a tracked expression, a null that enters a list or map because of a missing field carries a tag that identifies the field's path. Reading that null counts as reading the
missing field, unless some element has the field. The inheritance is removed.

**Rejected.** Removing the inheritance alone would let a renamed field skip messages silently again (LOSS-55).

**Cost.** The tracked expression makes two more calls for each member of a derived list or map, and one for each read of an iteration variable.

**Test.** `NullInADerivedListIsAttributedToItsOwnField`, and `test_explicit_null_is_not_attributed_to_a_missing_field` in `tests/cluster/test_kafka_null_origins.py`.
The unit test fails without the fix.

**Remains.** 0.2.0 skips the messages of both cases. No fix was attempted; the expected failures are in `tests/known_bugs/test_mapping_limits.py`.

- A missing field in a derived map still counts if the condition is null for a reason outside the `WHERE`, such as an explicit null in `size([...]) > value.limit`.
- A list near the step limit makes its message invalid, whether or not the condition is null. `comparison_checks.cc` turns each comparison into a function call, which costs one step.
  `any(a IN [i IN value.items | {amount: i.amount}] WHERE a.amount > 100)` takes about 16,600 items, and 20,000 in 0.2.0.
