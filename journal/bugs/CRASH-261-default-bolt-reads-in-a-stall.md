# CRASH-261: an election in a stall failed default Bolt queries

**Found by** a model tester of the fix of [WRONG-151](WRONG-151-cut-link-between-gateways.md). No release failed default queries so.

**Symptom.** Two of three replicas were paused, and a Bolt client had used `max_staleness_ms`. After an election, and after the crash of another gateway, 13 default transactions failed at once with "the query needs partition 0, which is stalled before epoch 357".
The third replica was serving.

**Cause.** Both faults bind Bolt transactions to the newest epoch. A gateway refused every read above the epoch that the last health report gave a stalled partition, and those reports are 50 ms apart.

**Fix.** The gateway sends the read if the reported epoch is above the durable one, and at most 250 ms behind the newest. Making the transaction wait for the next report was rejected, because it would delay the queries of other partitions too.

**Cost and limit.** If that replica stops as well, reads above its epoch fail up to 250 ms later than before. If the log stops in that time too, they fail like those of any silent partition.
While a partition's running replicas have lacked an epoch for between 250 ms and 1 s, a transaction that is bound to it still fails.

**Test.** `ReadsAboveTheReportedEpochOfAReplicaThatFollowsTheLog`.
