# CRASH-8: One distinct count on a hub stalled all replicas of its partition

## Found by

A model tester of the storage engine.

## Symptom

30 conditional `count(DISTINCT c)` on a hub of 2 million edges failed at their timeout of 30 s. Meanwhile no
one-hop query on that partition succeeded.

## Cause

`count_neighbors` could not pause, and its only bound counted matching edges. All passes over the list ran in
one step. The gateway then repeated the silent read, and each replica started it again.

## Fix

- `count_neighbors` gives up after 400,000 work units, and the edges become rows, which can pause.
- An expansion pauses between lists.
- A replica answers the repetition of a running read with `ReadDeferred`, and does not start it again.
- The gateway also cancels a deferred read that it has given up on.

## Test

`LongStep.DistinctCountsOfAHubPause` and `ReadServiceTest.DoesNotStartARunningReadAgain`. In the original
scenario, on a loaded machine, the query returned its row after 21.6 s, and other clients waited at most 0.09
s.

## Cost

A distinct count whose scan is longer than that limit repeats those units of work, and sends the keys of its
neighbours.
