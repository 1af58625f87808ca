# LOSS-5: a replaced host gave a minority a quorum

**Found by** a model tester who followed the leads of other reports. Host B was cut off and replaced under the
same ids. Later A reached only the old B. A with the old B, and C with the new B, both acknowledged events.

**Cause.** The old process had once rejoined, so it called itself active, and every peer believed it.

**Fix.** From cluster version 3, the leader records each member's nonce in the replicated metadata. A nonce with a
successor counts as recovering in elections, commits and read rounds. A member becomes active only through an entry
appended after its record was applied, so whoever holds that entry has learned of the record's commit. A candidate
that has restarted, or has not applied what is committed, counts all other voters as recovering. With one member
per domain that costs a restarted candidate nothing: a majority of others and itself are one more than a majority.

**Rejected.** Comparing addresses in the handshake misses a replacement under the same DNS name. A directory id misses a
cloned volume. Stopping a superseded process would stop a healthy one after a delayed message from its predecessor, so
it takes a new nonce and rejoins instead.

**Test.** `test_replaced_process_gives_no_quorum` in `tests/cluster/membership/test_identity.py` fails with 0.2.0.

**Cost and limits.** A rejoin takes two commits instead of one; the leader seals both without waiting for its idle interval.
The log keeps a member's last 4,096 lineages, that is reboots and new containers. It first kept 256 starts, which a crash loop could use up.

**Second fix.** A follower that receives the activating entry only from a restarted leader, which then fails, holds the record without knowing that it is committed, and
counted the replaced process. A candidate now reads the records in the rest of its log, and counts a process that they supersede as recovering until it has applied its first entry as the leader.
`SupersededProcessCompletesNoMajority` in `src/sequencer/membership/uncommitted_record_test.cc` fails without that. A pre-vote that ends before that reading, which takes
8 MiB in each iteration, needs all votes or is repeated.
