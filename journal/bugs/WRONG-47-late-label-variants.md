# WRONG-47: fields, unwound ids and alternatives still matched nothing before a later label

**Found by** a model tester of the fix of WRONG-33. With text for an `int` id, `n.id = $payment.account`, `UNWIND $ids AS id ... n.id = id` and
`n.id = '1' OR n.id = '2'` counted 0 before `MATCH (n:Account)`.

**Cause.** The later clause checked a copy of the comparison, so a check for each row was discarded with it. An `OR` was skipped.

**Fix.** The binder collects the constants that a conjunct compares with one property: literals, parameters and their fields, also through an alias,
`UNWIND`, `IN` and `OR`. They are checked together before the query runs.

A later change added computed values. The gateway evaluates an expression of literals and parameters, such as `$ids[0]`, once more for the check; an error
there counts as a possible value. For one that differs between rows, such as `toString(id)` after `UNWIND`, the check takes the static type. Plans and their
hashes are unchanged.

The fix of PROMISE-90 added expressions of unwound values, such as `row.ids[0]`.

The last change added stored values, by their declared types and on either side of the operator, and the results of `collect`, `min`, `max` and `CALL`, by the values
that enter them. Another query part that compares the same values shares its types, as in PROMISE-90.

**Still open.** A value of unknown type that is computed from a stored value or an aggregate, such as `$ids[a.id]`, before or beside the label; a comparison of two properties whose
variables both get their labels later; an expression of parameters with over 256 subexpressions. Since WRONG-65, also mistyped ids beside an id of the right
type that only an expensive or failing guard excludes, and an id whose own expression fails or exceeds its step limit in the check.
Since PROMISE-109 and PROMISE-110, also a comparison under a negation, in an `OR` with another stored condition, in a searched `CASE`, in most loops, of lists or maps,
or beside a guard that fails. A comparison also passes if another query part compares the same property with unknown values, such as those of `COLLECT {}`,
or if one part has a quantifier's variable and the other a stored value; see WRONG-66.

With `["0", "1"]`, `MATCH (a:Account) MATCH (n {id: $ids[a.id]}) MATCH (n:Account)` should fail. With `["0", 1]` it is correct and has a row in 0.2.0. The row of account 0 is the
same in both, so a check in each row would refuse the correct query, as in PROMISE-49. The query would have to collect the types of all rows, on all
servers, and fail at its end. That needs a new reply format and was not built. The expected failures are
`test_later_label_reveals_the_wrong_type_of_a_value_of_each_row` and those in `tests/known_bugs/test_narrowed_types.py`.

**Test.** The last cases of `tests/queries/typing.cases`. **Cost.** One more pass over such a list, up to its first possible value, and a second evaluation of such an expression.

**Closed** by [one rule](../design/single-type-comparisons.md), which replaced this analysis.
