# CRASH-37: String functions in the bound of an edge scan blocked all replicas

## Found by

A model tester of the fixes of WRONG-7 and CRASH-7 to 9.

## Symptom

38 case conversions of 800 KB in a bound on an edge property delayed other clients' reads by up to 0.4 s,
until the query's timeout.

## Cause

The fix of CRASH-9 kept only iterations, `=~`, `range`, `replace` and `split` out of the places from which a
storage server cannot forward a row.

## Fix

That now applies to every function from a string or list to a string or list.

## Rejected and open

Operators such as `+` and `CONTAINS` still run in those places. They copy or read at most
`max_expression_steps` times 64 bytes.

## Test

`LongStep.StringFunctionsStayOutOfScanBounds`. In the original scenario the slowest read took 0.09 s on a
loaded machine.

## Cost

An expression with such a function disables `counting` before it and `in each partition`. During a rolling
upgrade, replicas of the other version decline the plans that changed, and the gateway asks the next replica.
