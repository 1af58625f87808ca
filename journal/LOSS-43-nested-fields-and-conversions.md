# LOSS-43: failed conversions and renamed nested fields still went unnoticed

**Found by.** A model tester of the fixes of LOSS-18 and LOSS-19.

**Symptom.** `toFloat(value.amount) > 100` skipped every `"1,500.00"`, and `coalesce(value.after,
value.before).risk` erased the property after a renaming.

**Cause.** The first fix of LOSS-18 and LOSS-19 judged a null by the constant paths in the expression's text,
whether or not they were evaluated.

**Fix.** The expression records missing fields and failed conversions as it runs (`null_causes.h`).

**Test.** `NullIsJudgedByWhatWasEvaluated`.

**Cost.** That of WRONG-35.
