# WRONG-6: A storage node evaluated `epochgraph.age_ms()` as 0

## Found by

A model tester of the query engine.

## Symptom

`CASE WHEN c.score < 50 THEN CASE WHEN epochgraph.age_ms() < 1000 THEN 'approve' END END` approved at an age
of 2,514 ms.

## Cause

A guarded constant is null if its evaluation failed, and the server that reaches it evaluates it again to
raise the error. A constant whose value is null looks the same, and a sub-request does not carry the age.

## Fix

Under a guard, `epochgraph.age_ms()` is an unconditional constant of its own, which travels with the
sub-request. The epoch and its time were always part of the request.

## Test

`EpochAge.StorageServerSeesTheAgeInAGuardedConstant` in `tests/queries/epoch_age_test.cc`.

## Cost

Queries of this shape get another plan. During a rolling upgrade, replicas of the other version decline them
and the gateway asks the next replica.
