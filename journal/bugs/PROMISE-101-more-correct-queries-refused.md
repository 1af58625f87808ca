# PROMISE-101: quantifiers, simple CASE and guards on other lists were still refused

**Found by** a model tester of the fix of PROMISE-90; unreleased regressions. With `$ids = [1, 'c1']`, `n:Card AND any(x IN $ids WHERE n.id = x)` and
`CASE n.id WHEN $a ... WHEN $b ...` failed. So did account ids behind a false guard on another unwound variable. 0.2.0 answers all of them.

**Cause.** The binder did not know the values of an iteration variable, and a simple `CASE` checked each `WHEN` against the narrowed type. A guard on
other unwound variables than the operand's was skipped, and two guards that differ only in their variable counted as one.

**Fix.** An iteration variable has the values of its list, and the `WHEN` values are alternatives. A guard on other variables must pass for some of their values.
That overestimates the rows, so a check after two `UNWIND` clauses falls back to the second plan. e045d86 had already fixed the tester's case with `CALL`.

**Test.** The cases from "a label test accepts ids of several labels in a quantifier" on in `tests/queries/typing.cases`.

**Cost.** In these forms, a mistyped id fails only once a row reaches it.
