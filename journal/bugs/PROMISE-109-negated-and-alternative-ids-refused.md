# PROMISE-109: negations, tuples and alternatives were refused beside a label test

**Found by** a model tester of the fix of PROMISE-101; unreleased regressions. With account ids in `$ids`,
`MATCH (s)--(n) WHERE s.id IN $ids AND n:Card AND NOT n.id IN $ids` failed. So did `[n.id, n.score] IN $pairs`, an `OR` with another property, a searched `CASE`,
and `any()` in two `UNION` branches. 0.2.0 answers all of them.

**Cause.** The check required every comparison to be able to match, whatever encloses it. A list kept the narrowed types of its members.
The values of a quantifier's variable have no hash, so they shared no types with another query part.

**Fix.** A comparison is exempt under `NOT` or a binary operator, in an `OR` with a second condition on stored data, in a `WHEN` condition, in a `CASE` result that stored data selects,
and in a loop other than `any()` of one comparison. It still shares its types with other parts, and a subquery keeps its own checks.
The members of a compared list or map have their types before narrowing. Values without a hash may be those of any comparison in another part.

**Cost.** A mistyped id in these forms is no longer reported, as in 0.2.0; see WRONG-47. The cases "a label test refuses a list without an id of its type in its own clause" and
"stored data lets a row reach a projection" gave way to expected failures in `tests/known_bugs/test_narrowed_types.py`. PROMISE-112 has the refusals that remain.

**Test.** The cases from "a label test accepts the negation of a comparison with seeds of another label" on in `tests/queries/typing.cases`.
