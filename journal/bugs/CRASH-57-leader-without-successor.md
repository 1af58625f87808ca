# CRASH-57: a leader that alone was short of memory stopped ingestion for good

**Found by** a model tester of the fix of CRASH-52, which caused it. No release had it.

**How it showed.** The leader had under a quarter of its reserve, and both followers 1.8 times theirs. Every request got 429, and the leader stayed.

**Cause.** The leader admits only what its memory takes, but handed over only to a member with twice its reserve, and at most once in 5 minutes.

**Fix.** It also hands over to a voter that can admit twice as much, and chooses the one that can admit the most. The interval of 5 minutes no longer applies.

**Test.** `EachLeaderWithoutMemoryHandsOverToAFollowerWithSome` in `src/storage/resource_limits_test.cc` fails without the fix.

**Cost.** If the leadership itself causes the shortage, the leader can change every 10 s.
