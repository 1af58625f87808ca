# CRASH-66: one large schema ended the storage nodes with many replicas

**Found by.** A model tester of the core. 0.2.0 has it.

**Symptom.** A `PUT` of 1,000 edge types with 64 properties each ended all storage nodes with 60 replicas and 400 MiB, and again at each start.

**Cause.** Each replica builds a column and a dictionary for each edge property, about 120 bytes, in one step that nothing charged.

**Fix.** The leader throttles a change whose new edge properties would take over a quarter of a storage node's available memory. Below 1 MiB, the reserve covers them.

**Failed attempt.** The tester's script still ended the nodes, because its `PUT` preceded their first reports of memory. Such a change now waits for the report of each running node.

**Limits.** The leader knows the memory only of nodes that report it, so one that is down is not considered. The structures are still built in one uncharged step.

**Cost.** One storage node that is loading or has little memory delays such a change.

**Test.** `tests/cluster/memory/test_large_edge_schema.py` and `ManyEdgePropertiesWaitUntilRunningNodesReportTheirMemory`.
