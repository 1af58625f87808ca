# PROMISE-55: an optional field in a list comprehension halted a mapped source (never released)

**Found by.** A model tester of the fix of LOSS-43.

**Symptom.** `size([i IN value.items WHERE i.amount > 100]) > 0` made a message invalid if one item lacked `amount`, also
if another operand of `AND` ruled the message out. `any` did the former too.

**Cause.** One element sufficed, and nothing asked whether the filter decided the condition.

**Fix.** A field is missing from a list only if every element lacks it. The operand with such a filter counts as null, and
the message is invalid only if the condition is then null, as for any other missing field.

**Limit.** A list in which no element has the optional field equals one after a renaming, so it needs `IS NOT NULL`.

**Test.** `FilterCountsOnlyIfItLeavesTheConditionUndecided`.

**Cost.** None measured.
