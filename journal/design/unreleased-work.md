# The work that was set aside after 0.2.0

A submission with bulk loads, hub merging, merge rules, shared Kafka sources and speed work failed CI on
[one test](../bugs/TEST-1-unread-responses.md). Its last commit was 7d9ff25. Its commits were not kept, so the ids that its journal entries name no longer resolve. Its tree
is commit 25a88fa. The next commit returned to 93a4d2e, because 0.2.1 only fixed bugs. Most of the work was [merged afterwards](merging-unreleased-work.md).

| Still only in 25a88fa | Reason |
| --- | --- |
| [Previews and entries in parts](epoch-latency.md) | They predate saved epochs and the sequencers' memory limits, and need new measurements. |
| No empty epoch while epochs overlap | An acknowledgement now waits for the epoch that records the close. |
| [Kafka partitions shared among gateways](kafka-shared-partitions.md) | The reader has been rewritten since. |
| The faster `group_table` | It lacks the fix of [WRONG-23](../bugs/WRONG-23-equal-values-and-accepted-differences.md). |
| Its check of a frozen gateway's age, its link monitor and its batching of a gateway's view | 0.2.1 has other designs; see [WRONG-2](../bugs/WRONG-2-frozen-gateway.md). |

| Bug that its records name | In 0.2.1 |
| --- | --- |
| A frozen gateway's age | [WRONG-2](../bugs/WRONG-2-frozen-gateway.md), with another design |
| A restart made a wrong clock trusted | Fixed with [LOSS-7](../bugs/LOSS-7-large-clock-steps.md) |
| The comparison with Neo4j accepted differences, and hid two scalar faults | TEST-2, WRONG-25 and WRONG-26 |
| Three failing simulation seeds | They could not be replayed on this code. Bugs with the symptoms of 33502096 and 37902637 are fixed; 33306356 is not diagnosed. |
| Late replies under query overload | [PROMISE-6](../bugs/PROMISE-6-late-replies.md), open |
| A slow restart at scale 1; gateways that withdrew without a fault | CRASH-32, open; PROMISE-5 |
| The production profile misses its targets on one machine | Speed work; not examined |
