# WRONG-79: a backup at an unconfirmed time shortens a suppression (open)

**Found by** [a model tester](../design/independent-check-of-version-4.md#a-confirmation-shortened-suppressions).

**Cause.** After a power cut, epoch time lags until it is confirmed. The cluster postpones the deadlines of that period at the confirmation, but a backup holds them as absolute times.
The restored cluster starts at the true time, so they end early by the gap. A delete in the 32 s before a step of most running clocks counts as unconfirmed has the same fault without a backup.

**Possible fix, not built.** The export request carries the epoch's time offset, and `Snapshot::read_suppressions` adds it to the relative deadlines.

**Test.** `tests/known_bugs/test_unconfirmed_suppression.py` covers the backup.
