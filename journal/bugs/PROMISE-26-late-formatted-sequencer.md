# PROMISE-26: a formatted sequencer that missed the first entry never voted

**Found by** a model tester of the fix of LOSS-4, which caused it. A cluster began with four of five sequencers. After a reboot without one of
those, the fifth started for the first time, and four of five elected no leader.

**Cause.** A formatted member ignored every holder of a log until that log committed, which needed the member's vote.

**Fix.** It takes part in elections once a majority of the configured sequencers show the same log. So many cannot be survivors of a re-creation.

**Test.** `LogBindingTest.FormattedSequencerVotesInALogThatAMajorityHas` failed before the fix. No cost.
