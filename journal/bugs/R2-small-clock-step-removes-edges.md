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

**What remains.** Most sequencers reboot at once, or while the time is unconfirmed, with clocks that are ahead by less than the step limit. After a reboot of all, the inputs equal those of a longer downtime, so every rule that ever adopts a downtime by itself adopts this error too.
The only other rule needs an operator after every such reboot. Where a minority kept running, its monotonic clock could refute the step; that was not tried. `tests/known_bugs/test_clock_gaps.py` has the expected failure.

**Cost.** After a pause of most sequencers' virtual machines with frozen clocks, the status has a problem until `POST /v1/clock`. Queries and checkouts continue.

**Tests.** `LeaderChangeDoesNotRestartTheDelayOfAStep`, `SmallStepOfRunningClocksNeedsConfirmation` and `CorrectedSmallStepDestroysNoEdge`. Four tests of `ClockTest` need a member that adopts a step, and now reboot all members at once during it.
