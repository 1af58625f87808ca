# PROMISE-89: an explicit null is attributed to an unrelated missing field (open)

**Found by.** A model tester of the Kafka source. The fix of LOSS-55 caused it; 0.2.0 skips these messages.

**Symptom.** `any(a IN [value.billing, value.shipping] WHERE a IS NOT NULL AND a.country = 'NG')` makes `{"billing": {"country": null}}` invalid with "it reads a field that the message lacks".
So does a quantifier over derived maps with a missing field that the `WHERE` never reads, if another field is an explicit null. The source quarantines the message or halts.

**Cause.** In `null_causes.cc`, an element whose `WHERE` is null inherits every missing field of the list expression. The tracking does not know which value of a derived list came from which field.

**Rejected.** Without that inheritance, a renamed field skips messages silently again (LOSS-55), which is worse than an error. A fix for both needs the origin of each null in a derived list.

**Workaround.** Give the optional field a default with `coalesce` in the list expression.

**Test.** `test_explicit_null_is_not_attributed_to_a_missing_field` in `tests/known_bugs/test_kafka.py` is an expected failure.
