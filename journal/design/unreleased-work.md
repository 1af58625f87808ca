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

## Commit ids that no longer resolve

The commits between c94d669c and b49d1c7b were lost as well, and their final tree was committed again in six parts.

| Ids | What they were |
| --- | --- |
| 00be0455, 013b2f1f, 4926c91c, 7ce944aa, 86b8fdd7, 9f08e9e1, b7bd062e, bd7ed2fc, c06067c4, c134eb64, cd6b486c, ef37ebc9 | States between those two commits, on which figures were measured or checks ran |
| 16ec2a11, 7d732677, ba81a2c0, fb9d64e9 | Experiments that lost. Their code is gone; their entries describe it. |
