# WRONG-57: while most sequencer disks stalled, an old epoch had age 0

**Found by** a model tester of histories with hanging syncs.

**How it showed.** After 17 s without a commit, a query with `max_staleness_ms` got `age_ms` 0, a `datetime()` that was 17 s late, and an expired edge.

**Cause.** A follower answers read rounds while its write hangs, so the leader kept confirming its last committed epoch. No event was missing, but epoch time stood still.

**Fix.** The answer to a probe includes every epoch that was sealed over 1 s before the probe arrived, and waits for their commit. The status names the members ([PROMISE-80](PROMISE-80-stalled-sequencer-disk.md)).

**Rejected.** Withholding the rounds of a stalled follower would confirm the old epoch once more when the disks resume.

**Test.** `ProbeWaitsForTheEpochsThatWereSealedLongBeforeIt` in `src/sequencer/log/stalled_disk_test.cc` fails without the fix.

**Cost.** While commits take over 1 s, probes wait for the excess.
In one run by a model tester with syncs of 0.9 s on all sequencers, writes succeeded, but `/readyz` failed 58 of 131 times (before: 0 of 190), and readers completed a fifth as many reads.
With 0.6 s, readiness was unaffected.
