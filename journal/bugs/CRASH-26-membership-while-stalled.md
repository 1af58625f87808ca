# CRASH-26: adding a node failed while closing was stalled

**Found by** a model tester of the operator's tools. With two of three replicas dead, `cluster add-node` failed after 40 s, although the node was added.

**Cause.** Every command waited for its epoch to close, which needed the new node.

**Fix.** A membership change is answered once it is committed and its epoch is saved or closing is stalled.

**Test.** `test_nodes_are_replaced_while_closing_is_stalled` failed before the fix. No cost.
