# PROMISE-27: A declared property of a value of mixed kinds was refused

## Found by

A model tester of the fixes of WRONG-7 and CRASH-7 to 9.

## Symptom

`UNWIND nodes(p) + relationships(p) AS x RETURN coalesce(x.share, x.score)` and `coalesce(c, {is_missing:
true}).is_missing` failed. It was an unreleased regression of the fix of WRONG-7.

## Cause

That fix checked every absent property at run time, against the labels alone for a node and the edge types
alone for an edge.

## Fix

The binder decides instead. A written key is checked at run time only if the type of its subject is unknown,
the subject derives from no parameter, no label or type declares the name, and no map of the query has that
key.

## Test

The cases "a value that is a node or" in `tests/queries/typing.cases`.

## Cost

A mistyped property of a node that is mixed with a parameter is null.
