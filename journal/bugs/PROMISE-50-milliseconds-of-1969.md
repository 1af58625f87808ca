# PROMISE-50: milliseconds of late 1969 were refused after the upgrade

**Found by** a model tester of the fix of WRONG-23, of which it was an unreleased regression. A birth date of November 1969 that 0.2.0 had accepted got
`INVALID_EVENT` when it was resent, and stopped its stream.

**Cause.** The fix also refused -10^10 to -10^8 as seconds. That caught nothing new: a column of seconds has positive values too.

**Fix.** Negative integers are milliseconds again. The ten days of January 1970 stay refused, also in a replay, since the alternative stores every time
in seconds from 1973 to 2001 wrongly; the changelog has the upgrade step. The same time as text is the same event.

**Test.** `TimeTest.RefusesInvalidTimestamps`.
