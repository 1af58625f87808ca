# PROMISE-19: A variable-length pattern with a bound list enumerated all paths

## Found by

A model tester of the query engine.

## Symptom

`MATCH ()-[r*2]->() WITH r MATCH ()-[r*]->()` timed out on 72 edges.

## Cause

The second pattern matched any path, and compared it with the list afterwards.

## Fix

Each step must take an edge of the list.

## Rejected and open

The search still starts at every node that the pattern allows.

## Test

`LongStep.BoundListOfEdgesRestrictsTheSearch`.

## Cost

During a rolling upgrade, replicas of the other version decline the plans that changed, and the gateway asks
the next replica.
