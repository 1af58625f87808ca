# LOSS-53: a renamed field in a quantifier with two operands skipped messages silently

**Found by.** A model tester of the fix of PROMISE-55.

**Symptom.** `any(i IN value.items WHERE i.kind = 'card' AND i.amount > 100)` skipped all 400 messages after `amount` was
renamed, if one item had another kind. A list comprehension did too, and in a `CASE` the property was erased.

**Cause.** An element whose `WHERE` was not null counted as having the field, although `i.kind` alone had decided it.

**Fix.** The tracking records the path of each field that it reads, and whether it existed. A field is missing if an
undecided element lacks it and no element was seen to have it. A `coalesce` counts as one field.

**Limit.** An element in which the `WHERE` does not read the field does not count, so such a message is invalid, not skipped.

**Test.** `ElementThatAnotherOperandDecidesDoesNotHideAMissingField`.

**Cost.** A set insertion for each field read in a tracked iteration; not measured.
