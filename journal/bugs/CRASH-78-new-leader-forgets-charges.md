# CRASH-78: a new leader forgets the charges of the backlog

**Found by.** A model tester of the fix of CRASH-73.

**Symptom.** With two of three storage nodes paused and `wait=accepted`, each election admitted another full allowance of upserts of an indexed string. After two elections,
the resumed nodes filled their disks, and even deletes were refused.

**Cause.** The `CostLedger` belongs to one leader. The next counts the unapplied entries of earlier terms only at their size in the log. By the code, the same holds for memory.

**Fix.** From cluster version 4 on, each entry ends with the surcharge of its batches, two varints, and a new leader fills its ledger from the history.
Estimating the entries again would have read the whole backlog during a failover.

**Test.** `ReplicatedIndexDiskTest.NewLeaderChargesTheBacklogOfEarlierTerms`.
