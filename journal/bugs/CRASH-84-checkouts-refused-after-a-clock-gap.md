# CRASH-84: after a power cut or a corrected clock step, every checkout got a final 400

**Found by** four model testers, independently. After 65 s without power, or after most clocks had been 5 minutes ahead for 35 s, every
`POST /v1/queries` with events got `INVALID_REQUEST`, while `/readyz` passed and streams were acknowledged.

**Cause.** A `request_time` had to be within 30 s of epoch time, because the log forgot ids by epoch time. Since 0.3.0, epoch time may stay hours from the clocks that clients use.

**Fix.** Exactly-once no longer rests on a clock. The replicated state records the *times* of the ids that it forgets, as at most 64 ranges, and the leader refuses a
new id with such a time. Which times it accepts, and when it forgets an id, are now only matters of availability:

- It accepts a time within 30 s of epoch time, or of the majority's wall clock.
- Ids by the wall clock have a queue of their own. The leader logs how far to discard it: once both times have passed, or beyond a million ids or 65,536 epochs.
- A trim point that drops ids records their times too. A backup holds the ranges, and `backup recover` extends them to the present.
- The entry that raises the cluster version to 5 marks all earlier times as forgotten, and keeps the remembered ids.

| Rejected by argument | Reason |
| --- | --- |
| Compare with the read time | It helps neither above 6.5 hours nor with clocks behind epoch time. |
| Accept both times, and keep discarding by epoch time | Six hours of ids reach the limit of 8 million at 390 requests/s. |
| One lower bound that never decreases | If clients share a time server that was two hours ahead, its correction stops checkouts for two hours. |
| One queue | An id from a wrong clock would block the expiry of all later ones. |

The new simulation found two more forms. A leader that had sealed nothing for over 30 s compared requests with its last epoch, and now seals first.
In a cluster without a snapshot, the first epoch after a power cut has no offset, so no probe confirms it.

**A fault of the first fix.** `backup recover` took the present from its own machine. A model tester of the clocks showed that a clock a year ahead then stopped the restored cluster's checkouts for a year.
The command now writes that bound as a last part `,:LAST` of the ranges, and the gateway lowers it to the new cluster's time plus 30 s during the restore. Dropping the bound would let a retry from a gap that no file shows apply twice.

**Related instance that stays (R10).** An upsert of an edge that only the offset hides merges into it. A power cut and a wrong time server give the cluster the same inputs.
The first needs a new edge and the second the old one's properties, and refusing the upsert would stop the stream. The cluster keeps the data.

**Cost.** Log entries and snapshots of format 5 have new fields, and so checkouts follow the clocks only once all nodes are upgraded. During a gap, each sequencer keeps up to about 45 MB more of ids.
Where the clocks return to times whose ids are forgotten, new requests are refused until they have passed them. That needs clients that shared the wrong clock, and either more requests than the limits above or a step
backward from a time that the cluster had adopted. No bounded memory can tell those requests from retries. After `backup recover` without the newest sequencer, checkouts are refused for 30 s from the command, not from the last epoch.

**Tests.** `ClockConditionSimulation`, `RequestTimeTest`, `FourthVersionTimeTest`, `RequestIdsTest`, `test_retries_are_skipped_across_the_upgrade`, `test_recovery_refuses_checkouts_for_30_seconds_whatever_its_clock_shows` and `test_checkouts_and_exports_follow_the_clocks_after_a_power_cut`.
