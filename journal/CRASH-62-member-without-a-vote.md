# CRASH-62: a sequencer without a vote raises the majority of the throttle

**Found by** a model tester of the core, from the code. **Open.**

**How it showed.** Three voters, and a fourth sequencer that was added but never started. One follower went into its memory reserve, and upserts got `THROTTLED`,
although the other two voters could commit them. Without the fourth sequencer, they were all accepted.

**Cause.** `apply_resource_limits` takes its majority from the topology's sequencers, not from the voters.

**Next step.** No fix was tried. Pass the log's voters through `Throttle::compute_limits`, and use them as the members there.

**Test.** `tests/known_bugs/test_member_without_vote.py` is an expected failure.
