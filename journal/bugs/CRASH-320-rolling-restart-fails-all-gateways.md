# CRASH-320: a rolling restart makes every gateway fail `/readyz` at once

**Found by** a model tester of the operator's tools. It was a regression of the [background builds](../design/aggregate-builds.md), and in no release.

**Symptom.** With 18 million edges on 24 merchants and a set of 48 features, each storage node was restarted once `status --check` had passed. When the last warm node stopped,
all three gateways failed `/readyz` for 7 to 8 s, although they answered every checkout of a small merchant.

**Cause.** The status ignored a replica without its aggregates, so the restart went on until all were cold. A serving gateway then withdrew if most partitions were cold, which all gateways see at the same moment.
That wait ended only when every replica was built.

**Fix.**

- Cold replicas delay only a gateway's first readiness, until each partition has one warm replica. Once most partitions are warm and no other is awaited, it never withdraws for them.
  A gateway that starts before the storage nodes still waits for them.
- `problems` lists a serving node whose replica is cold, for at most 3 minutes of building. It also lists one that has not reported since its restart or since it got a replica, because the sequencers call it `serving` first.

A storage node's probe is unchanged: the Helm chart's `deploy` already waits for `status --check`.

**The same mistake in a drain.** `nodes drain` of the only replica of 6 million edges returned with 48 aggregates unbuilt. So consecutive drains could leave only cold replicas.
`nodes drain`, `remove` and `rebalance` now wait while the status has that problem. The swap itself still precedes the build: [CRASH-365](CRASH-365-moved-replica-is-cold.md).

**Cost.** Each step of a rolling restart lasts as long as the build: about 3 s more in the tester's case, on a shared machine. After a restart of all replicas beside running gateways, the hubs' checkouts time out during the build, and the others are answered.
At the end of an upgrade from 0.3.0, the status lists all storage nodes during their first build.

**Tests.** `aggregate_monitor_test.cc`, and `test_aggregate_waits.py`, whose test of the status failed without the fix. Its test of the drain passed without it, since that build is short; the larger case above showed the difference.
