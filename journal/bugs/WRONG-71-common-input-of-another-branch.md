# WRONG-71: a common input of two `UNION` branches disabled a typing check

**Found by** a model tester of the fix of PROMISE-112, which extended the bug to aliases. 0.2.0 has no such check.

**Symptom.** With integers for string ids, `id IN [r IN $rows | r.card]` matched nothing instead of failing, if another branch had `any(r IN $rows WHERE id = r.account)`.
So did `$cards[0..$limit]` beside `$accounts[0..$limit]`, and `toInteger(x)` over two different lists.

**Cause.** The bound of a slice and the whole list of a comprehension counted as origins of the values. Two operands of which only the static type is known had equal hashes, so their origins were not compared.

**Fix.** Such a bound or list is marked as a selector (`value_origins.cc`). A single comparison that is neither negated nor conditional ignores selectors, and needs a common origin beside an equal static type.

**Cost.** The origins of more operands are compared at compile time. In a comparison of 51,296 generated queries with the previous build and 0.2.0, this fix refuses 306 more. In each, no compared value has the type of its label's id.

**Still open.** `<>`, one of several alternatives, and an alias under a negation, `CASE` or a loop still share types through a selector or a static type. The strict rule was not built for them:
it would refuse `NOT id IN [r IN $rows | r.excluded]` with account ids beside `s:Account AND any(r IN $rows WHERE s.id = r.seed)`, which 0.2.0 answers correctly. A field of a computed list, as in `[r IN $rows[0..5] | r.card]`, counts as the whole parameter; no fix was tried.

**Test.** The six cases from "a quantifier over another field does not share its type with a comprehension" on in `tests/queries/typing.cases`.
`test_another_field_does_not_disable_the_check_of_a_branch` in `tests/known_bugs/test_narrowed_types.py` is the expected failure.

**Closed** by [one rule](../design/single-type-comparisons.md), which replaced this analysis.
