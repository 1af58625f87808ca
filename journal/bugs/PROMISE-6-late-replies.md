# PROMISE-6: replies come after their deadline under overload

**Found in** the project's records (J13, J15, J20), and confirmed by a model tester of histories. With 4,800 expensive queries in flight on 6 CPUs and
a timeout of 50 ms, up to 1,011 of 29,000 replies were over 10 ms late. **Partly fixed.**

**Cause.** The margin before a deadline was fixed, while a loop without CPU time reads requests and runs its timers late.

**Fix.** While queries are queued, the margin grows by twice the longest delay of the deadline timer in the last second, up to half of the timeout.

| Share of late replies, on CPUs that other programs also saturated | Before | After |
| --- | --- | --- |
| Alternating runs | 18%, 1.7% | 4.3%, 1.0% |
| Simultaneous runs on the same CPUs | 78%, 65%, 90% | 57%, 33%, 62% |

**What remains.** A thread that gets no CPU for longer than the margin replies late. In these runs the slowest replies took 100 to 500 ms, which no margin within 50 ms covers.

**Tests.** `DeadlineUnderABacklogAllowsForLateTimers`. `tests/known_bugs/test_late_replies.py` shows the rest, depending on the load.

**Cost.** On such a gateway, a query that needs over three eighths of its timeout can fail although it would have finished.
