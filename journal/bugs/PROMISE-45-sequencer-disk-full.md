# PROMISE-45: a sequencer with a full disk left the status healthy

**Found by** reading, as a lead of a model tester.

**Cause.** The member repeated its write silently. It still followed the commit index from memory, so it reported itself as serving, although it gave no quorum.

**Fix.** While a write waits for space, the member logs that, and its node reports it as waiting work, which the status lists as a problem.

**Test.** `FollowerReportsThatItsDiskIsFull`. **Cost.** None.
