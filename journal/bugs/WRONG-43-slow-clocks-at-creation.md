# WRONG-43: a minority of slow clocks set the time of a new cluster

**Found by** a model tester. Two of five sequencers were 3 hours behind and started first. Epoch time stayed 3 hours late after their correction.

**Cause.** The leader chose a time once a bare majority of the clocks was known, so an unknown clock counted as slow. Every member then adopted that time as verified.

**Fix.** While the wall clocks decide, as at creation and after a reboot, no epoch is sealed if the voters that are unheard or over 2 s ahead of the chosen time are a majority.

**Test.** `SlowMinorityThatStartsFirstDoesNotSetTheTime` failed before the fix.

**Cost.** A group that starts without all members, and whose clocks differ, waits for the other members or a correction. The log says so.
