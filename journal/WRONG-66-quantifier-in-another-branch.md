# WRONG-66: `any()` in one `UNION` branch disables the typing check of another (open)

**Found by.** A model tester of the fix of PROMISE-109, which caused it. 0.2.0 has no such check, and answers alike.

**Symptom.** `n:Card AND n.id = $card` with an integer matches nothing instead of failing, if another branch has `n:Account AND any(x IN $accounts WHERE n.id = x)`.

**Cause.** `shares_compared_values` takes a quantifier's variable for equal to every expression, so the branches share their types.

**Open.** No fix was tried. Hashing the variable as an element of its list should separate the two. The fix of PROMISE-109 stays, because it answers correct queries that were refused.

**Test.** `test_quantifier_does_not_disable_the_check_of_another_branch` is the expected failure.
