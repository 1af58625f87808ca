# WRONG-5: `ORDER BY` applied an expression twice if its alias shadowed its variable

## Found by

A model tester of the query engine.

## Symptom

`RETURN 100 - score AS score ORDER BY 100 - score LIMIT 1` returned the row at the opposite end. `RETURN
sum(score) AS score ORDER BY sum(score)` was refused.

## Cause

Neo4j replaces a whole sort key that equals a projected expression by its column. The binder resolved the
key's names first, and found the alias.

## Fix

If an alias of the projection shadows a variable, a whole sort key or `WHERE` predicate that repeats a
projected expression reads its column. A bare variable still means the alias, and a part of a key still
resolves its names to the aliases. Projections without shadowing keep their plans.

## Test

The cases with "shadow" and "repeats" in `tests/queries/clauses.cases`.

## Cost

Queries of this shape get another plan. During a rolling upgrade, replicas of the other version decline them
and the gateway asks the next replica.
