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

**Two further cases**, which 0.2.0 accepts too:

- `size([a IN <derived maps> WHERE ...]) > value.limit` was invalid for an explicit null in `limit`, if the maps lacked a field that nothing read. A member's missing field
  now sets `has_missing_member`, which `size`, `head`, `last`, `reduce`, a field and a subscript discard if they give a scalar that is not null.
  Never counting an unread member was rejected: `head([a IN [value.x, value.y] WHERE a IS NOT NULL])` would erase a property after a renaming.
- Each call that the mapping adds cost one step, so `any(i IN value.items WHERE i.amount > 100)` was invalid at 33,500 items, where 0.2.0 accepts 45,000.
  A function with `shares_result` now costs none, and the comparisons have it.

Their tests are `UnreadMemberIsNotTheCauseOfAnotherNull`, `ChecksCostNoSteps` and `tests/cluster/test_kafka_mapping_compatibility.py`, which fail without the fix.
