# WRONG-45: with one sequencer down, a paused leader's clock counted twice

**Found by** a model tester. The leader's virtual machine was paused for an hour with its monotonic clock frozen. Epoch time was then an hour late, although all wall clocks agreed.

**Cause.** The leader advances the vote of a member that is down with its own monotonic clock, so the frozen clock had two votes of three.

**Fix.** While a voter is down, the leader takes a later time that one verified clock and a majority of the wall clocks agree on.

**Test.** `StoppedMemberDoesNotDoubleTheVoteOfALateLeader` failed before the fix.

**Cost.** With a member down, a step that one member has adopted applies at once when most wall clocks make the same step, instead of after 30 s.
