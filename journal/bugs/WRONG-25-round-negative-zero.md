# WRONG-25: `round(-0.0)` was negative

## Found by

The comparison with Neo4j, once it checked the results of its accepted differences (TEST-2).

## Symptom

`round(-0.0)` was -0.0; in Neo4j it is 0.0.

## Cause

`floor` keeps the sign of zero.

## Fix

The result has 0.0 added.

## Test

`FunctionsTest.EdgeCasesAgreeWithNeo4j`.

## Cost

None.
