# WRONG-24: A whole float that is no parameter counted as an integer

## Found by

The records of the project; a regression since 0.1.0.

## Symptom

`WITH [1.0, 'a'] AS l RETURN toBoolean(l[0])` was true. Subscripts and `range` accepted such a float too.

## Cause

Whole floats count as integers for JavaScript drivers, but the conversion happens at run time, where a value
does not know its origin.

## Fix

The binder tracks which expressions and variables may derive from a parameter. Any other argument that may be
a float where an integer is required is checked at run time.

## Rejected and open

A whole float is still accepted as a field of a temporal constructor, and in an expression that mixes it with
a parameter. It then has the value of that integer.

## Test

The cases with "whole float" in `tests/queries/typing.cases`.

## Cost

Queries of this shape get another plan. During a rolling upgrade, replicas of the other version decline them
and the gateway asks the next replica.
