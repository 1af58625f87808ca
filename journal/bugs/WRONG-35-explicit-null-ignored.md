# WRONG-35: a mapping ignored an explicit null (never released)

**Found by.** A model tester of the fixes of LOSS-18 and LOSS-19.

**Symptom.** A field of `"flag": null`, `ELSE null` and `coalesce(value.why, null)` left the stored value.

**Cause.** The first fix of LOSS-18 and LOSS-19 judged a null by the constant paths in the expression's text,
whether or not they were evaluated.

**Fix.** The expression records missing fields and failed conversions as it runs (`null_causes.h`).

**Test.** `NullIsJudgedByWhatWasEvaluated`.

**Failed attempt.** Tracking in every evaluation charged steps for each large value, and broke the limits.

**Cost.** An expression that gives null is evaluated twice; not measured.
