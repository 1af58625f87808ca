# PROMISE-18: a drain returned while the sequencer still voted

**Found by** a model tester of the operator's tools. Stopping the only voter right after `Drained` left no leader.

**Cause.** The command waited only for replicas, and gateways did not know the voters.

**Fix.** The leader sets a metadata key once a draining member's removal from the voters is committed. `GET /v1/nodes` shows `voting`, and the command waits for it.

**Test.** `test_drain_waits_for_the_vote_to_move` failed before the fix.

**Limit.** Below cluster version 3 the command does not wait for the vote.
