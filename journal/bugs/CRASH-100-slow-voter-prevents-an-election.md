# CRASH-100: no election ends while a needed voter's disk is slow

**Found by** a model tester of durability.

**Symptom.** With 2 s per sync on one follower, no leader was elected within 110 s of the leader's crash. With 1 s, the first write took 13 s.

**Cause.** A vote needs two syncs. The candidate's timeout stops growing at 8 × `election_timeout_ms`, and the voter granted its next pre-vote at once. So each vote arrived after its term had ended.

**Fix.** A member refuses pre-votes while it stores a vote. A candidate keeps the tally of its election during later pre-votes, until its term ends or it accepts a leader. No message changes.
`sequencer_group.pml` already lets a tally be read at any later time, and has no pre-votes, so it covers both rules.

**Rejected.** A longer backoff only moves the limit, and delays the election after an outage.

**Cost.** A candidate of 0.3.0 still discards the late vote.

**Test.** `SlowMemberTest.ElectionEndsAlthoughANeededVoterHasASlowDisk` fails without the fix.
