# WRONG-360: a Bolt session's epoch decreased one second after a partition's replicas stopped

**Found by** `test_rollback_binds_a_gateway_behind_a_cut_link` on a loaded machine, in the unreleased fix of [WRONG-10](WRONG-10-bolt-session-after-rollback.md). It failed in 2 of 60 repetitions, each time by 16 idle epochs, or about 1 s.

**Cause.** An uncommitted epoch stops binding once a partition's running replicas have lacked it for 1 s. A replica counted as stopped only after the sequencers had reported it as down,
which takes 1 s of silence and the next health report. Between the two deadlines, killed replicas counted as running. The cut link played no part.

**Fix.** The gateway decides by its own connections: a partition is down if each replica has closed or refused one since its last message. The sequencers' report was needed only because that knowledge could be outdated,
so while a partition stalls, each event loop now pings its replicas without a connection every 250 ms.

A longer lag limit was rejected: it would only make the race rarer, and prolong the failures of [CRASH-261](CRASH-261-default-bolt-reads-in-a-stall.md).

**Cost.** In a stall, up to four connection attempts a second from each event loop to each stopped node of a stalled partition.

**Tests.** `BindsBeforeTheSequencersReportTheStoppedReplicas` and `DoesNotStopTheQueriesOfARestartedReplicaThatLacksIt`. The cluster test passed 160 repetitions with the fix.
