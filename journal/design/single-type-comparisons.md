# Comparing a property that has several types

## Problem

With `int` ids for accounts and `string` ids for cards, `n.id = $id` on a node without a label accepted either type. With `"17"` it silently missed
account 17. 0.2.1 tried to guess from later labels whether the user had erred: two binder passes, guards, value origins and a second plan, in about
1,500 lines. Each fix made a new silent case or a false refusal (WRONG-47, 71, 72, PROMISE-112), and `MATCH (n {id: $id})` was never covered.

## Options

| Option | Outcome |
| --- | --- |
| Narrow by every later label, and check strictly | Sound for comparisons after the label, but one before it still needs the flow analysis. Whether a query is valid would depend on the order of its clauses. |
| Check both values in each row | `MATCH (n {id: 'c1'})` would fail on the first account that the plan happens to visit. |
| Refuse the comparison unless the introducing pattern gives one type | Chosen. It is one check of the static type, and needs no parameter value. |

The label tests of the same `WHERE` move into the pattern before the inference from edge endpoints. Other stored values of several types, such as
`coalesce(a.id, c.id)`, have the same fault, and are refused too. That includes the harmless `coalesce(r.amount, 'none') = 'none'`.

Only number, string, boolean and datetime count as different types. Counting durations would refuse `avg(p.amount * $rate) > 5`, whose static type
is "float or duration". `n[$key]` with an ambiguous key had a check that allowed each of the key's types; it now compares both values in each row.

**Wrong guess.** That nothing needs later labels any more. `MATCH (n) WHERE n.country = 'NL' MATCH (n:Card)` then matched nothing, where 0.2.1
reported the undeclared property. That check is exact, and stays in `label_test_binder.cc`.

## Test

`MistypedId.IsAnErrorInEveryQuery` combines 15 ways to introduce a node, 13 to derive its id and 19 comparisons, in 2,000 seeds.
