# R11: every later clock gap postponed a suppression

**Found in** the project's records, as the remainder of [WRONG-79](WRONG-79-suppression-in-an-unconfirmed-backup.md).

**Cause.** A deadline from a gap is stored relative to the sum of the confirmed gaps, and it stayed so after its own gap had ended.

**Fix.** In each epoch without a pending gap, replicas turn relative deadlines into absolute ones. That shares the limit of the removal of ended deadlines, so it depends on the log alone. It begins at cluster version 5, because the digest covers the stored values.

**Rejected.** A gap number in each deadline needs a list of gaps in the catalog, and a second order of the deadlines.

**What remains.** If the gap grows before anyone confirms it, as by a second power cut, the suppression ends late by that growth. A fix was not tried.

**Cost.** One more write for each such deadline.

**Test.** `LaterGapDoesNotPostponeASuppression`.
