# PROMISE-9: A new property failed as a computed key on another gateway

## Found by

A model tester of the clients.

## Symptom

Right after a schema change, `a[$key]` with the new property failed with `EVALUATION_ERROR` on a gateway whose
links had a delay of 20 ms.

## Cause

Only an error of the compilation made a gateway fetch the newest schema.

## Fix

A request with an undeclared property at run time waits for the newest schema, and runs once more. It does not
if a later request of its connection has already started, since that one would then read an older epoch.

## Rejected and open

The other part of this bug has [its own entry](PROMISE-9-retained-epochs-after-gateway-restart.md).

## Test

`QueryCoordinatorTest.ComputedKeyOfANewerSchemaRunsAgain`.

## Cost

A request with a mistyped key runs twice, and waits for one round trip to the sequencers.
