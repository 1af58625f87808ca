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

Ingestion refuses an integer timestamp from 10^8 to 10^10, so seconds from March 1973 on
are no longer stored as a time near 1970.

Nodes with different `tzdata` have [their own entry](WRONG-23-time-zone-rules.md).

## Rejected and open

`tests/known_bugs/test_queries.py` shows the last two parts.

- An integer below 10^8 is still milliseconds: as such it is the first 28 hours of 1970, which test data uses, or a
  birth date before (PROMISE-50), and nothing in the event tells the unit.
- Digits below a millisecond are dropped, so `.0001` and `.0009` are equal; in Neo4j 5.26 they differ. Events with
  those two texts are stored as the same bytes, and the manual of 0.2.0 promises that a query drops the digits as ingestion does.
  So each text must equal that stored value, and thus the other text. Keeping the digits would make
  `p.at = datetime($text)` miss the event that was sent with `$text`. Refusing them would refuse the default text of
  PostgreSQL, Python and Java.
- `P1D` and `PT24H` are both `<=` and `>=`, but not `=`. Neo4j 5.26 gives null, null and false. The TCK requires the
  false (Temporal7 [6], 14 days and 16 hours against 13 days and 40 hours). The manual of 0.2.0 promises the order by length, under which
  `duration.inSeconds(a, b) >= duration('P1D')` holds at exactly 24 hours, and likewise `<=`. Null, a tie-break or an error there would drop or
  fail exactly the rows on such a threshold. So each of the three answers is required.

## Test

The cases with "equal numbers" and "an equal float" in `tests/queries/clauses.cases`; `TimeTest.RefusesInvalidTimestamps`.

## Cost

One comparison of bits for each key of a row that joins an existing group. A producer must send a time from
2 to 12 January 1970 as text, as it already had to for the next 104 days.
