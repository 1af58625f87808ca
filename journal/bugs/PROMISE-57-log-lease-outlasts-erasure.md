# PROMISE-57: a log lease outlasted a short `erasure_delay_ms`

**Found by** a model tester. With `erasure_delay_ms` of 6 s, a deleted id stayed in the sequencers' logs for over 15 s after a replica's move.

**Cause.** A replica's lease on the log lasted a fixed 15 s after it stopped or left its server.

**Fix.** A lease lasts at most a third of `erasure_delay_ms`, like the log that is kept for replicas that are down.

**Test.** `TrimmingTest.LeaseOfAStoppedServerEndsWithinTheErasureDelay`.

**Cost.** With `erasure_delay_ms` below 45 s, a copy that pauses for a third of it may start over.
