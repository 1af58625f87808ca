# WRONG-34: after a reboot with clocks behind the log, a late time was answered as right

**Found by** a model tester of the fix of LOSS-7. After three hours of downtime, two of three sequencers started with clocks reset by a year.
"Flagged in the last hour" counted an account that was flagged three hours before.

**Cause.** A negative gap passed as one within the limit, although nothing had measured the downtime.

**Fix.** The symmetric rule of [LOSS-41](LOSS-41-epoch-time-ahead.md), which applies at once when no member has a verified clock.

**Test.** `ClockTest.ClocksBehindTheLogAfterARebootLeaveTheTimeUnconfirmed`.
