# CRASH-651: in a stall, a read with a new time bound reverts a large hub's inserts

**Open.** Found by a model tester of the fix of [CRASH-590](CRASH-590-distant-read-reverts-the-whole-log.md), as its remainder. The fix of [CRASH-451](CRASH-451-long-stall-discards-aggregates.md) caused it.

**Symptom.** A hub of a million edges got 20,000 inserts/s in another partition's stall, beside a reader with `max_staleness_ms`. From 16 to 28 s, 21 of 68 and 25 of 64 default reads with varying windows exceeded 250 ms.
0.3.0 took 6 to 8 ms, and the same build without the bounded reader 3 ms. That build scanned beyond a third of the rows; the release does so beyond a quarter. No answer was wrong.

**Cause, by reading.** A read reverts changes until they are that share of the list. After inserts, a scan of the closed epoch is cheaper from an estimated 25,000 changes on. After updates the scan is much slower, so one ratio does not fit both.

**Why the fix of CRASH-451 stays.** Without it, all default reads of a busy hub's aggregates time out from 8 s into any stall, with fixed windows and without a bounded reader. No fix of this remainder was tried.

**Test.** `StalledTilesTest.NewWindowRevertsFewInserts` is the expected failure.
