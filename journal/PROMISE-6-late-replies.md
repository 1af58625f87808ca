# PROMISE-6: replies come after their deadline under overload (open)

**Found in** the project's records (J13, J15, J20), and confirmed by a model tester of histories. With 4,800 expensive queries in flight on 6 CPUs and
a timeout of 50 ms, up to 1,011 of 29,000 replies were over 10 ms late.

**Cause.** The margin before a deadline is fixed, while a loop without CPU time runs its timers late.

No fix was attempted. The tester suggested widening the margin by the loop's measured delay.

**Test.** `tests/known_bugs/history/query_overload_late_replies.py`, which depends on the load.
