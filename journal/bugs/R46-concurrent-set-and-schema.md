# R46: a query set and a schema change could pass each other

**Found** in the limits of the manual's section on query sets.

**How it showed.** In the simulation, a set that reads a property and the drop of that property are both accepted if each gateway checks before the other's command arrives.

**Cause.** Only gateways compile queries, and the leader did not know which state they had checked.

**Fix.** [The command's condition](../design/command-conditions.md) names the subjects that the gateway read. If one has changed, the leader refuses, and the gateway checks again.
Compiling at the leader was not tried, because it would stall the sealing of epochs.

**Cost.** A schema change makes the leader read the history of every set. It needs cluster version 5.

**Test.** `CommandTest.SetAndSchemaChangeThatWereCheckedConcurrentlyExcludeEachOther`.
