# CRASH-650: in a stall, a read with a new time bound reverts the edges of all deleted neighbors

**Open.** Found by a model tester of the fix of [CRASH-590](CRASH-590-distant-read-reverts-the-whole-log.md), as its remainder. It has the conditions and the origin of [CRASH-651](CRASH-651-reverts-below-the-threshold.md).

**Symptom.** A hub of 300,000 edges lost 2,000 neighbors a second. From 16 to 20 s into the stall, 18 of 18 and 15 of 22 default reads exceeded 250 ms, and none in 0.3.0. With fixed windows, or with 500 deletes a second, none did.

**Cause, by reading.** The distance that decides for a scan counts the log's writes, and not its deaths, which a read reverts too. No fix was tried.

**Test.** `StalledTilesTest.NewWindowRevertsFewDeletesOfNeighbors` is the expected failure.
