# WRONG-22: Calls of `rand()` were not independent

## Found by

A model tester of the query engine.

## Symptom

After `WITH DISTINCT c, rand() AS bucket WHERE rand() < 0.5`, no row had a bucket of 0.5 or more. `LIMIT
toInteger(rand() * 10) + 1` in a subquery gave all its executions one limit.

## Cause

After `DISTINCT` or an aggregation, an expression of the same shape as a column reads that column. A row count
is a constant of the whole query.

## Fix

An expression that calls `rand()` is never replaced by a column. `rand()` in the `SKIP` or `LIMIT` of a
subquery is refused with `INVALID_QUERY`: those clauses take constants and parameters.

## Rejected and open

A row count per execution of a subquery would need a limit per argument in every sink.

## Test

The cases with "rand()" in `tests/queries/clauses.cases`.

## Cost

A query with `rand()` in the row count of a subquery fails. It can filter on a projected random value instead.
