# WRONG-38: one verified clock made a late time count as right for 32 s

**Found by** a model tester of the fix of WRONG-34. Two sequencers' hosts were off for three hours and started with reset clocks, while the third stayed up.

**Cause.** The timestamp was the minimum of the verified clock and the majority's wall clock, but the mere existence of a verified clock delayed the doubt.

**Fix.** A gap counts at once unless a majority of the clocks is verified.

**Test.** `ClockTest.OneVerifiedClockDoesNotHideALateTime`. Its first version restarted all three members and passed without the fix.
