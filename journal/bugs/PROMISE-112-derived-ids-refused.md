# PROMISE-112: an id of another label was refused after an alias, a function or an aggregate

**Found by** the model that fixed PROMISE-109, in a comparison with 0.2.0; an unreleased regression. With `$ids = [1, 'c1']`,
`MATCH (n) WHERE n:Card WITH n.id AS id WHERE id IN $ids` failed. So did `coalesce(n.id, '') IN $ids`, `min(n.id) IN $ids` and an entry of a map projection.
0.2.0 answers all of them.

**Cause.** A derived value had only the narrowed type, so it was checked as if the first pattern had the label.

**Fix.** A first pass of the binder ignores narrowing and records the types of each compared operand. Where the second pass finds fewer types, all values
need a recorded type, and one needs a remaining type (`derived_comparisons.cc`). The exemptions of PROMISE-109 and PROMISE-110 do not apply, since they would hide mistyped ids.

**Failed attempt.** Deferring the check of a whole parameter to the rows hid a mistyped `$b` in `$a <= id <= $b` with a null `$a`.

**Cost.** A query that tests a label in `WHERE` or repeats a variable in a pattern is bound twice when it is compiled. The first pass lists the properties of all labels
for each `n {.*}`, `properties(n)` and `n[$key]`, so compile time grows with the schema. A model tester measured the first run of such a query with 1,000 labels of 16 properties:

| Number of `n {.*}` | Before the fix | After it | 0.2.0 |
| --- | --- | --- | --- |
| 1 | 4 ms | 36 ms | 21 ms |
| 100 | 27 ms | 1.27 s | 1.08 s |
| 1,000 | 138 ms | `DEADLINE_EXCEEDED` | `DEADLINE_EXCEEDED` |

A label in the first pattern avoids that cost. As for the property itself, a mistyped id is not reported
beside an id of the right type, or if its own expression fails or exceeds the step limit in the check. A computed id fails only once a row reaches it.

**Still open.** These refusals are explicit, and no row is wrong.

- No value has a remaining type: `RETURN n.id = $id`, `n.id <> $id`, `NOT id = $id` and `$id IN collect(n.id)` with `$id = 1`. An intended id of another label and a mistyped id
  give the same request, so accepting one hides the other.
- `UNION` branches divide one list by label but spell it differently, as `$ids[0]` and `$ids`.
- The property has a computed name, as in `n[$key] = id`. A model tester of the clients found this form; no fix was tried.
- A whole map or tuple with a derived member is compared, as in `n {.id} IN $maps`. The check has no types per member.
- An operand with a subquery or two stored variables is compared with computed values, as in `coalesce(m.id, n.id) IN $ids[0..2]`. The check in each row reads one variable.

**Test.** The cases from "after a label test, an alias accepts ids of several labels" on in `tests/queries/typing.cases`.
`test_label_test_accepts_an_id_of_another_label` in `tests/known_bugs/test_narrowed_types.py` is the expected failure.

**Closed** by [one rule](../design/single-type-comparisons.md), which replaced this analysis.
