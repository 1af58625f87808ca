# PROMISE-2: `AND` in `WHERE` did not guard a constant

## Found by

A model tester of the query engine.

## Symptom

`WHERE $since <> '' AND c.at > datetime($since)` failed for the empty text. So did `c.score = 10 OR c.score =
100 / $divisor` for 0, although every row had the score 10.

## Cause

The planner places each conjunct separately, and evaluates its constants first. `or_to_in` put all
alternatives into one constant list.

## Fix

A conjunct that reads no variable becomes the condition of the later constants: `CASE WHEN guard THEN constant
END`. That is still one constant, so it still bounds a scan. An `OR` of up to 8 alternatives stays an `OR` if
a later constant may fail, unless it tests a key or an index (PROMISE-34).

A conjunct that reads the row cannot become part of a constant. If a constant fails in a query that has such a
guard, the gateway compiles a second plan on a worker, in which one `AND` tests the clause's conjuncts in their
order. A comment at the end of the text identifies that plan to the storage nodes, from cluster version 3 on.

## Rejected and open

Treating all later constants as conditional would change the plan of nearly every query, and keep them out of
prefilters. An alternative does not guard a later one that starts the pattern by a key or an index. Of the
conjuncts that read no variable, only the first 8, of at most 16 subexpressions each, count.

## Test

The cases with "guard" in `tests/queries/clauses.cases`, and `tests/cluster/test_guarded_constants.py`.

## Cost

The second plan is not cached, runs at low priority, and may scan a label where the first had a key.
Such an `OR` is no longer one `IN`. During a rolling upgrade, replicas of the other version decline the plans
that changed, and the gateway asks the next replica.
