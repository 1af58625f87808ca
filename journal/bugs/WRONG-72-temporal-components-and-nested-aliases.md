# WRONG-72: a temporal component and a nested comparison of an alias were not checked

**Found by** a model tester of the fix of PROMISE-112, which caused it for aliases. 0.2.0 has no such check.

**Symptom.** After `WHERE n:Card WITH *, n.id AS id` with string ids, `id = datetime($time).year` matched nothing instead of failing.
So does `n.id = 'x' OR n.id = CASE WHEN id = $cards[0] THEN '4111' END` with an integer.

**Cause.** The check took the year for a field of a constant, and accepts a field of anything but a map. Merging the alternatives of an `OR` drops the comparisons that are nested in them.

**Fix.** The gateway evaluates a compared component like any other computed operand, unless the comparison is negated or conditional (`add_alternatives_check`).

**Failed attempt.** Keeping the nested comparisons reported the second form. It also refused `n.id = 'x' OR n.id = CASE WHEN id <> $seed THEN 'c1' END` with an account's id,
for which 0.2.0 returns the correct row, so it was undone.

**Cost.** One more evaluation of the component. In a comparison of 51,296 generated queries with the previous build and 0.2.0, this fix refuses 404 more. Each compares an id with a component
that never has its type. Eight are of the form `date($day).year IN collect(n.id)` without a matching node, which returned false.

**Still open.** The second form. Also a component in a list, with `<>`, or under a negation, `CASE` or a loop; no fix was tried for those.

**Test.** The three cases from "after a label test, an alias of a string id refuses a year" on in `tests/queries/typing.cases`.
`test_alias_refuses_mistyped_ids_in_a_nested_expression` in `tests/known_bugs/test_narrowed_types.py` is the expected failure.

**Closed** by [one rule](../design/single-type-comparisons.md), which replaced this analysis.
