# WRONG-4: `WITH DISTINCT *` without variables made a row from no rows

## Found by

A model tester of the query engine.

## Symptom

`MATCH (:Card {id: 1})-[:USED]->(:Device {flagged: true}) WITH DISTINCT * RETURN 'block'` returned a row
although nothing matched, and `EXISTS` of it was true.

## Cause

A `DISTINCT` without keys was planned as a grouping without keys, whose one group exists even without input.

## Fix

The binder lowers it to `LIMIT 1`.

## Test

The cases "DISTINCT without variables" in `tests/queries/clauses.cases`.

## Cost

Queries of this shape get another plan. During a rolling upgrade, replicas of the other version decline them
and the gateway asks the next replica.
