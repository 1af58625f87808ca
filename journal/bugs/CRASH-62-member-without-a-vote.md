# CRASH-62: a sequencer without a vote raises the majority of the throttle

**Found by** a model tester of the core, from the code.

**How it showed.** Three voters, and a fourth sequencer that was added but never started. One follower went into its memory reserve, and upserts got `THROTTLED`,
although the other two voters could commit them. Without the fourth sequencer, they were all accepted.

**Cause.** `apply_resource_limits` took its majority from the topology's sequencers, not from the voters.

**Fix.** It takes the voters of the log's end. Two other majorities had the same mistake and now count the voters too: the one that lets a member short of memory stop
sending epochs, and the one that lets a member short of disk space trim past the horizon. No test shows those two.

**Cost.** The throttle no longer protects a sequencer without a vote. It falls behind like a minority of the voters.

**Test.** `tests/cluster/membership/test_member_without_vote.py` fails without the fix.
