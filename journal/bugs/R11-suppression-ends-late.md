# R11: every later clock gap postponed a suppression

**Found in** the project's records, as the remainder of [WRONG-79](WRONG-79-suppression-in-an-unconfirmed-backup.md).

**Cause.** A deadline from a gap is stored relative to the sum of the confirmed gaps, and it stayed so after its own gap had ended.

**Fix.** In the epoch in which an operator's confirmation takes epoch time across the whole gap, replicas turn relative deadlines into absolute ones. That depends on the log alone. It begins at cluster version 5, because the digest covers the stored values.

**A wrong first fix** converted them in any epoch without a pending gap. A model tester of the clocks showed that the gap can vanish and return: most clocks stepped back for 1 s, or the leader changed as in
[WRONG-150](WRONG-150-new-leader-forgets-a-long-gap.md). The confirmation then ended the suppression, and an upsert created the erased node again. No release had that fault.
Waiting for minutes of agreement would only need a longer step to fail, so a correction of the clocks now converts nothing.

**Rejected.** A gap number in each deadline needs a list of gaps in the catalog, and a second order of the deadlines.

**Second fix.** If the gap grew before the confirmation, as by a second power cut, the suppression ended late by that growth. From cluster version 5 on, a relative deadline also stores the sum of the confirmed gaps
at which its postponement ends: the sum at the delete, plus the gap pending then. So it counts from the time that most clocks showed, as a delete outside a gap does. Both numbers share the stored 64 bits, with the bound rounded up by at most 0.013%.
A second delete of the node keeps the later of both bounds; before, one at a moment without a gap dropped the postponement of the first.
The price is that a delete at which most clocks are behind the true time, but ahead of epoch time, is no longer extended by their later correction. That input equals the one of a gap that grows.

**What remains, and why no fix exists.** A gap of 2 hours ends by a step back, and later a gap of 2 hours is confirmed. In history A, the first gap was a wrong time server and the second a real pause, so a suppression of 1 hour from the first gap is over.
In history B, the first gap was real, and the clocks were wrong in between, so it has just begun. All clocks show the same in both. Ending it would create an erased node again in B, so it ends late in A, by the smaller of the two gaps.

**Cost.** One more write for each such deadline, all in the epoch of the confirmation.

**Tests.** `LaterGapDoesNotPostponeASuppression` and `GapThatDisappearsAndReturnsShortensNoSuppression`. The first fix's variant of the former, with a correction, asserted the unsafe behavior; a second confirmed gap replaces it.
`GrowthOfTheGapDoesNotPostponeASuppression` and `SecondDeleteInASmallerGapShortensNoSuppression` show the second fix.
`ConfirmationShortensNoSuppressionFromAfterThePowerCut` expected a node to stay suppressed after both of its deadlines, and now expects the exact end. `tests/known_bugs/test_clock_gaps.py` has an expected failure for the remainder.
