# WRONG-23: Results that depended on the order of replies, and undocumented differences

## Found by

The records of the project.

## Symptom

Whether `1` or `1.0` represented both in `DISTINCT`, a grouping key, `sum(DISTINCT ...)` or a tie of a sort
depended on the partitions and the order of their replies. Three differences from Neo4j were missing from the
manual.

## Cause

The first of two equivalent values was kept.

## Fix

`compare_representations` orders equivalent values: the integer first, then by the sign of zero and by the
time zone, also inside lists and maps. Groups, unions and distinct aggregates keep the least, and sorts break
their last tie by it. A query without a pattern has ordered rows, and keeps the first value as Neo4j does. The
manual lists `toInteger` of NaN, `epochSeconds` before 1970 and negative zero.

## Rejected and open

These parts are open, and none was attempted. `tests/known_bugs/test_queries.py` shows the last three.

- Nodes with different versions of `tzdata` can disagree in a zone whose rules changed. A fix needs a digest
  of the rules in sub-requests and between gateways.
- Ingestion takes an integer below 10^9 for milliseconds in January 1970, although it may be seconds before
  September 2001. Refusing it would also refuse such milliseconds, which are legal today.
- Digits below a millisecond are dropped, so two such times are equal.
- `P1D` and `PT24H` are both `<=` and `>=`, but not `=`. Equality follows Neo4j, and the order serves
  thresholds such as `< duration('P1D')`.

## Test

The cases with "equal numbers" and "an equal float" in `tests/queries/clauses.cases`.

## Cost

One comparison of bits for each key of a row that joins an existing group.
