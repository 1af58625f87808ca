# WRONG-18: local commands acted on another cluster with the same ports

**Found by** a model tester of the operator's tools. `cluster start` reported another cluster's gateways as its own, and
`cluster remove-node` removed that cluster's node.

**Cause.** Ports were checked only at creation, and the commands trusted whoever answered on a gateway's port.

**Fix.** Each start checks the node's ports first, for up to 2 s. Commands use only gateways whose process runs on this cluster's directory.

**Test.** `test_commands_leave_a_cluster_with_the_same_ports_alone` fails with 0.2.0. No cost.
