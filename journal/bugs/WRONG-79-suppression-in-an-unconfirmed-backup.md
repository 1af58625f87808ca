# WRONG-79: a lagging epoch time shortened a suppression

**Found by** [a model tester](../design/independent-check-of-version-4.md#a-confirmation-shortened-suppressions).

**Cause.** After a power cut, epoch time lags until it is confirmed. The cluster postponed the deadlines of that period at the confirmation, but a backup held them as absolute times.
The restored cluster starts at the true time, so they ended early by the gap. A delete in the 32 s before a step of most running clocks counted as unconfirmed had the same fault without a backup,
and so had one before a small step was adopted.

| Option | Result |
| --- | --- |
| The export request carries the epoch's time offset | Rejected by argument: `backup recover` has no gateway, a gap above 6.5 hours has no offset, and the first 32 s stay wrong. |
| Refuse backups at an unconfirmed time | Rejected: after a power cut a backup is needed most. |
| **The catalog holds the pending gap** | Chosen. It replaces the flag that made new deadlines relative. |

**Fix.** From the first epoch in which the leader sees most clocks over 2 s ahead, `Catalog::pending_gap_ms` bounds the gap within 2 s, and new deadlines are relative. Every export adds it to them.
A cluster without suppressions never changes its catalog for this. Knowing the gap also keeps an earlier, longer suppression of the same node exact.

**What remains.** A suppression that was made during a gap can end late, by the gaps that are confirmed while it lasts. A delete from before the clocks stepped counts from the time that they showed.

**Tests.** `test_suppression_outlasts_a_backup_at_an_unconfirmed_time` and `StepOfRunningClocksShortensNoLaterSuppression`. All four cases fail without the fix.
