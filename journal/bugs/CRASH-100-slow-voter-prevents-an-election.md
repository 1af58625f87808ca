# CRASH-100: no election ends while a needed voter's disk is slow

**Found by** a model tester of durability. **Open; no fix was tried.**

**Symptom.** With 2 s per sync on one follower, no leader was elected within 110 s of the leader's crash. With 1 s, the first write took 13 s.

**Cause.** A vote needs two syncs. The candidate's timeout stops growing at 8 × `election_timeout_ms`, so each vote arrives after its term has ended.

**Suggested fix.** Let a voter report at once that it is storing its vote, and extend the campaign meanwhile; or let the backoff grow further.

**Test.** `SlowMemberTest.ElectionEndsAlthoughANeededVoterHasASlowDisk`, an expected failure in the simulation.
