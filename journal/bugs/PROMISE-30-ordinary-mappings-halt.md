# PROMISE-30: ordinary mappings halted their source (never released)

**Found by.** A model tester of the fixes of LOSS-18 and LOSS-19.

**Symptom.** Debezium's `"before": null`, `head([])`, `toIntegerOrNull` and `value.f = true OR value.f =
'true'` made messages invalid.

**Cause.** The first fix of LOSS-18 and LOSS-19 judged a null by the constant paths in the expression's text,
whether or not they were evaluated. A comparison failed even if another operand decided the result.

**Fix.** The expression records missing fields and failed conversions as it runs (`null_causes.h`). In the
outermost `AND` or `OR`, a type error counts only if the result is null, and an `OR` may compare one field
with several types.

**Test.** `NullIsJudgedByWhatWasEvaluated`.

**Cost.** That of WRONG-35.
