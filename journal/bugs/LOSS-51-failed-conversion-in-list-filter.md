# LOSS-51: a failed conversion in a list comprehension skipped messages silently

**Found by.** A model tester of the fix of LOSS-43.

**Symptom.** `size([i IN value.items WHERE toFloat(i.amount) > 100]) > 0` skipped all 400 messages with `"1,500.00"`.
A failed conversion in an early operand of `coalesce` could erase a property.

**Cause.** A filter recorded only missing fields, and only those of its own `WHERE`. `coalesce` dropped the error.

**Fix.** A filter also records failed conversions, and the causes of the list that it reads. In `coalesce`, a failed
conversion leaves the property unchanged, as a missing field does.

**Test.** `FilterCountsOnlyIfItLeavesTheConditionUndecided`.

**Cost.** A filter that should ignore such text needs `toFloatOrNull`.
