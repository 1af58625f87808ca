# CRASH-313: a replica's catch-up splits a hub, whose checkouts then fail for a minute

**Found by** a model tester of hubs.

**Symptom.** One of three replicas was paused for 10 s. When it resumed, a hub with 20,000 updates/s was split, and nearly all of its checkouts then timed out for a minute.

**Cause.** The detector divided the applied updates by the elapsed time, and a resumed replica applies many times faster than events arrive.
After the split, the aggregates of a fragment did not fit in the caches' share ([CRASH-310](CRASH-310-aggregates-that-do-not-fit.md)).

**Fix.** A sample's time is the greater of the elapsed time and the epoch time that the replica has applied. The fix of CRASH-310 removes the share for query sets.

One run each of the tester's workload, with a split by degree instead of the pause, a timeout of 50 ms, and a shared machine:

| | Before | After |
| --- | --- | --- |
| Failed checkouts | Nearly all in the remaining 29 s | 15, in two consecutive seconds |

**What remains.** Nothing builds the aggregates of the fragments before the cutover, so a split hub is cold for the duration of one build. Building them earlier was not attempted.

**Cost.** None.

**Test.** `MeasuresTheRateOfACatchUpInEpochTime` in `src/storage/log/hub_detector_test.cc`. The tester's script had no split, and 0 of 7,470 checkouts failed.
`test_stored_query_does_not_scan_a_hub_during_its_split` is an expected failure for what remains. It depends on a race.
