# PROMISE-91: the number of a removed node could be added again

**Found by** a model tester of the core, from the code.

**How it showed.** The docs say that a node's `number` is never reused. Yet `nodes add` accepted a removed storage node and a removed sequencer, each with its old
disk. One run of each under the checked load showed no loss and no wrong answer. Two hosts could still get one number, if the removed one kept running.

**Cause.** Only the configuration file remembered removed nodes, and only while their entries stayed in it.

**Fix.** The epoch that removes a node also writes the metadata key `cluster/removed/NUMBER`, and the leader refuses to add that number.
Removals before cluster version 3 left no record, so those numbers are still accepted.

**Test.** `RefusesTheNumberOfARemovedServer` in `src/sequencer/membership/membership_test.cc` fails without the fix.

**Cost.** One metadata key for each removed node. A node that was removed by mistake needs a new number.
