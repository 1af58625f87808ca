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

Four guards were still missing: an alternative before one that starts the pattern, an `OR` of over 8 alternatives, a conjunct of
parameters past the 8 short ones that a constant takes, and one before a subquery. If a constant fails in the second plan too, a third
one honors those. Adding them to the second plan would have cost it an `OR` of keys as its start.

The one `AND` ran after the search of a `shortestPath` if any conjunct read the path. A conjunct that excluded equal end nodes then came
too late, and the query failed with the search's error. The conjuncts that need no path are now an `AND` of their own. Where only the failed
constant could have excluded that pair, the query still fails, and the message names both errors.

## Rejected

Treating all later constants as conditional would change the plan of nearly every query, and keep them out of
prefilters.

## Test

The cases with "guard" in `tests/queries/clauses.cases`, and `tests/cluster/queries/test_guarded_constants.py`.

## Cost

These plans are not cached, run at low priority, and may scan a label where the first had a key.
Such an `OR` is no longer one `IN`. During a rolling upgrade, replicas of the other version decline the plans
that changed, and the gateway asks the next replica.
