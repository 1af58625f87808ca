# R11: every later clock gap postponed a suppression

**Found in** the project's records, as the remainder of [WRONG-79](WRONG-79-suppression-in-an-unconfirmed-backup.md).

**Cause.** A deadline from a gap is stored relative to the sum of the confirmed gaps, and it stayed so after its own gap had ended.

**Fix.** In the epoch in which an operator's confirmation takes epoch time across the whole gap, replicas turn relative deadlines into absolute ones. That depends on the log alone. It begins at cluster version 5, because the digest covers the stored values.

**A wrong first fix** converted them in any epoch without a pending gap. A model tester of the clocks showed that the gap can vanish and return: most clocks stepped back for 1 s, or the leader changed as in
[WRONG-150](WRONG-150-new-leader-forgets-a-long-gap.md). The confirmation then ended the suppression, and an upsert created the erased node again. No release had that fault.
Waiting for minutes of agreement would only need a longer step to fail, so a correction of the clocks now converts nothing.

**Rejected.** A gap number in each deadline needs a list of gaps in the catalog, and a second order of the deadlines.

**What remains.** If the gap grows before anyone confirms it, as by a second power cut, the suppression ends late by that growth. A fix was not tried.
If the gap ends by a correction or is adopted, the next confirmed gap still postpones the suppression: the cluster cannot tell that gap from the return of the first.

**Cost.** One more write for each such deadline, all in the epoch of the confirmation.

**Tests.** `LaterGapDoesNotPostponeASuppression` and `GapThatDisappearsAndReturnsShortensNoSuppression`. The first fix's variant of the former, with a correction, asserted the unsafe behavior; a second confirmed gap replaces it.
`tests/known_bugs/test_clock_gaps.py` has an expected failure for each remaining case: a gap that grows, and a confirmed gap after a correction. No fix of the latter was tried after the first one.
