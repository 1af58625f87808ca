# R2: a small step of most clocks removed edges early

**Found in** the project's records, as the remainder of [LOSS-7](LOSS-7-large-clock-steps.md). A step forward of up to 1 to 10 minutes was adopted after 30 s.
Edges expired that much early, and after the correction, queries with `datetime()` failed for up to twice the step.

**Cause.** In 0.2.1 an unconfirmed time failed queries, so small steps had to be adopted. Since 0.3.0 queries read at the clocks' time without adopting it.

**Fix.** A member adopts a step of over 2 s only if its monotonic clock does not contradict it: as the downtime of a reboot, or as the return to an earlier offset.
Any other step is unconfirmed, from 2 s after the moment at which it used to be adopted. Queries therefore see it about as soon as before.

A model tester of the clocks showed that each new leader restarted that delay, so `timestamp()` stayed late under frequent elections. A new leader now takes the step's age from its own clock, if that agrees with the majority's.

| Rejected by argument | Reason |
| --- | --- |
| Slew at 1% | A step that stays wrong still removes edges, and 10 minutes take 17 hours. |
| Treat the downtime of a reboot so too | Every reboot of all hosts would need an operator. |
| Adopt steps if the schema has no `ttl` | The correction would still fail the queries of the current time. |

**Second fix.** Hosts that rebooted one after another with wrong clocks each counted the error as their downtime, although the others had measured the time. If the log's time is confirmed when a member joins, it now counts [only the time since its start](CRASH-262-slow-commit-after-a-reboot.md).
`SmallStepAtSuccessiveRebootsNeedsConfirmation` shows it.

**Third fix.** If most sequencers rebooted at once, they counted a clock error as downtime although a minority had kept running. Each member now sends the last time on which its wall clock agreed with a confirmed epoch,
advanced by its uptime, and a rebooted member adopts no downtime beyond the latest such time. That also holds for a reboot at an unconfirmed time.
Discarding the downtime altogether would have brought CRASH-262 back. So would a time that only the log confirms, since a member that joins after slow commits starts behind.
The first attempt sent the field only after `ancestry`, which a member that has never restarted lacks; `SmallStepAtARebootOfTheMajorityNeedsConfirmation` failed with it.
A member whose own downtime was never adopted, because its clock was corrected, sends no time. If all rebooted so, they still adopt a later step up to that size, as before.

**Fourth fix.** An election can end up to 100 ms before the running member's next update, as when it votes for a member that was started with `trust-sequencer`. The rebooted leader then knew no verified clock, and adopted a gap of up to a minute with its first epoch.
A leader without any verified clock now waits up to 1 s for the voters that it has never heard. `RebootedLeaderWaitsForTheClockOfARunningMember` fails without that, with epoch time 40 s ahead.
After a reboot of all sequencers of which one stays down, the first epoch is therefore 1 s later.

**What remains.** The rebooted sequencers hear no process that has run since the time was last confirmed, as after a reboot of all, and have clocks that are ahead by less than the step limit. After a reboot of all, the inputs equal those of a longer downtime, so every rule that ever adopts a downtime by itself adopts this error too.
The only other rule needs an operator after every such reboot. `tests/known_bugs/test_clock_gaps.py` has the expected failure.

**Cost.** After a pause of most sequencers' virtual machines with frozen clocks, the status has a problem until `POST /v1/clock`. So it has if the only surviving member was paused in that way while the others rebooted. Queries and checkouts continue. From cluster version 5 on, `PeerUpdate` has one more field.

**Tests.** `LeaderChangeDoesNotRestartTheDelayOfAStep`, `SmallStepOfRunningClocksNeedsConfirmation` and `CorrectedSmallStepDestroysNoEdge`. Four tests of `ClockTest` need a member that adopts a step, and now reboot all members at once during it.
