# PROMISE-77: the drain of a node with a changed address could not be cancelled

**Found by** two model testers of the operator's tools; the second report is PROMISE-82. `nodes add` answered that the node already exists, and it stayed draining.

**Cause.** The cancellation compared the whole descriptor with the log's, which keeps a node's first addresses.

**Fix.** For a draining node, the comparison ignores the three addresses. For any other node they still reveal a reused id.

**Test.** `DrainCancellationTest` in `src/sequencer/membership/drain_cancellation_test.cc`.

**Cost.** None.
