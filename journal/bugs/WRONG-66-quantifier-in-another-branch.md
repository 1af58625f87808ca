# WRONG-66: `any()` in one `UNION` branch disabled the typing check of another

**Found by.** A model tester of the fix of PROMISE-109, which caused it. 0.2.0 has no such check, and answers alike.

**Symptom.** `n:Card AND n.id = $card` with an integer matched nothing instead of failing, if another branch had `n:Account AND any(x IN $accounts WHERE n.id = x)`.

**Cause.** A quantifier's variable has no hash. `shares_compared_values` took it for equal to every expression, so the branches shared their types.

**Fix.** The binder lists the origins of each compared operand: its parameters with their fields, or without any its literals (`value_origins.cc`).
An operand without a hash shares types only with one that has a common origin.

**Rejected.** Hashing the variable as an element of its list, which was not built. It would refuse `any(r IN $rows WHERE n.id = r.id)` beside `n.id = $rows[0].id`.

**Cost.** As with `IN`, branches that divide one list by label must get it under one parameter name.
A subscript, as in `$ids['cards']`, counts as the whole parameter.
An operand of unknown origin, which reads stored data or `COLLECT {}`, still shares its types; that is part of WRONG-47.

**Test.** The four cases from "a quantifier over another parameter does not share its type" on in `tests/queries/typing.cases`.
