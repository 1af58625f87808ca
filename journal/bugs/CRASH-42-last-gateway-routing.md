# CRASH-42: without a leader, the last gateway routed drivers only to dead ones

**Found by** a model tester of the fix of CRASH-40, before its release. With one of two gateways dead and the sequencer paused, 34 of 41 queries of a routing driver
failed, while HTTP answered from the last closed epoch.

**Cause.** A gateway that heard no other gateway took itself for cut off.

**Fix.** It does so only if none of the servers with which it compares its clock answers either.

**Test.** `test_last_gateway_keeps_the_queries_while_it_reaches_replicas`.
