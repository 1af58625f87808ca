# LOSS-43: failed conversions and renamed nested fields still went unnoticed

**Found by.** A model tester of the fixes of LOSS-18 and LOSS-19.

**Symptom.** `toFloat(value.amount) > 100` skipped every `"1,500.00"`, and `coalesce(value.after,
value.before).risk` erased the property after a renaming.

**Cause.** The first fix of LOSS-18 and LOSS-19 judged a null by the constant paths in the expression's text,
whether or not they were evaluated.

**Fix.** The expression records missing fields and failed conversions as it runs (`null_causes.h`).

**Second fix.** `coalesce(value.after.risk, value.before.risk)` still erased the property, because only its last operand
counted; now a missing field in any operand does. `size([i IN value.items WHERE i.kind = 'x']) > 0` is false, not null,
after a renaming; a message that matches no entry is now evaluated again to find such a filter.

**Test.** `NullIsJudgedByWhatWasEvaluated` and `RenamedNestedFieldNeitherErasesNorSkips`.

**Cost.** That of WRONG-35.
