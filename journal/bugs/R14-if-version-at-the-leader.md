# R14: only the gateway checked `if_version`

**Found** in the limits of [WRONG-42](WRONG-42-late-membership-command.md).

**How it showed.** In the simulation, a change of the nodes that the network delays between gateway and leader runs after a later change.

**Cause.** The message to the leader had no condition.

**Fix.** The nodes are a subject of [the commands' conditions](../design/command-conditions.md), and the condition also carries `if_version`.

**Cost.** It needs cluster version 5.

**Tests.** `CommandTest.LeaderChecksIfVersion`, and `LateCopyTest` for `/v1/nodes` and `/v1/rebalance`.
