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

## Rejected and open

A conjunct that reads the row still does not guard a constant of a later conjunct, and an alternative does not
guard a later one that starts the pattern by a key or an index. Treating all later constants as conditional
would change the plan of nearly every query, and keep them out of prefilters. Only the first 8 guards, of at
most 16 subexpressions each, count.

## Test

The cases with "guards" in `tests/queries/clauses.cases`.

## Cost

Such an `OR` is no longer one `IN`. During a rolling upgrade, replicas of the other version decline the plans
that changed, and the gateway asks the next replica.
