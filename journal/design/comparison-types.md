# Comparisons that can never match

## Problem

Cypher gives null or false for a comparison across types, so `r.amount > '1000'` returned no rows, which
a scorer reads as "no fraud". Only ids and timestamps, and their direct aliases, were checked:
`WITH max(a.at) AS last WHERE last < '2027-01-01'` passed. `<` between durations was null too.

## Options

| Option | Outcome |
| --- | --- |
| Fail in the operator whenever the two values differ in type | Rejected. `MATCH (n) WHERE n.id = 'c-9'` must work where labels have different id types, and so must `any(k IN keys(n) WHERE n[k] = 'x')`. The error would also depend on the data and on the plan, since an index lookup evaluates no operator. |
| Bind the query again for each combination of parameter types | Rejected. It is exact, but puts binding, or a second cache, on the path of every request. |
| Infer sets of types, mark the values that derive from stored data, and check at the earliest stage that knows both sets | Chosen. |

A literal is checked by the binder and a parameter once per request, so the usual predicates cost
nothing per row and keep their plans. Only an operand of unknown type, such as `row.amount` after
`UNWIND $rows`, is checked per row. If the stored side itself depends on a parameter
(`r.amount + $fee`), the two values are checked against each other.

Types describe the keys of maps and the positions of short lists, because
`collect({at: r.at, amount: r.amount})` is how scorers carry rows. Repeating `WITH {a: m, b: m} AS m`
would double such a type in each clause, so a type with more than 64 nested types loses that detail.

Edges and paths carry the labels of their nodes, so `startNode(r).id` and `nodes(p)` are typed although
other labels have other id types. `a[$key]` counts as a stored side that depends on a parameter. Where
the possible labels declare one name with different types, the other operand is instead checked against
the types that the key names.

One of the 1,751 expressible TCK scenarios outside the temporal directory conflicts with the rule: it
compares an integer property with a string.

## Durations

Refusing every duration with months would make `duration.between(a, b) < duration('PT5M')` fail as
soon as two timestamps are a month apart, although the answer is plain. Average months would give
wrong answers near the threshold. The operator therefore answers if months of 28 and of 31 days agree,
and fails otherwise. A constant with months is refused at once, because it would pass every test and then
fail for a value close to it.
