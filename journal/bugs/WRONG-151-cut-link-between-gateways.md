# WRONG-151: a Bolt session's epoch decreased between gateways whose link is cut

**Found by** a model tester of the fix of [WRONG-10](WRONG-10-bolt-session-after-rollback.md), whose proofs do not cover this case.

**Symptom.** A partition stalls, and two gateways cannot reach each other, although both have a leader. A transaction with `max_staleness_ms` read epoch 81 on the first, and was rolled back.
The next transaction read epoch 19 on the second, whose `/readyz` returned 200. Without the cut, both read epoch 71.

**Cause.** The epoch of an uncommitted transaction travelled only between gateways, and a silent peer counted as stopped. 0.3.0 does not send it at all.

**Fix.** Probes carry the epoch to the leader, and its replies to every gateway. `ROLLBACK` waits for one probe, and the first query of each transaction already awaits one.

The leader keeps the value in memory. Where a report may have been lost, it takes its newest committed epoch instead, since no gateway has read a later one: at the start of its term,
when a gateway's connection ends, and when a gateway has sent no probe for 1 s. That also covers a gateway that crashes or pauses with an open transaction.
Probes have the field only once a Bolt query has had options that permit an unclosed epoch, so other clusters are unaffected.

A gateway also ignored the epoch while its feed lacked it, although an earlier uncommitted epoch had to bind. It now reads its newest epoch then.

| Rejected by argument | Reason |
| --- | --- |
| Store the epoch in the log | Each rollback in a stall would need a commit, and a crash before it would still lose the epoch. |
| Read the newest epoch while a peer is silent | Every stall beside a stopped gateway would move all default reads. |

**Cost.** In a stall, a rollback after an unclosed epoch takes one more confirmed probe. In a cluster with bounded Bolt queries, an election or a lost gateway makes the next Bolt transactions wait until one epoch has closed.
In a stall they read that epoch with `closed: false`, unless a partition's running replicas have lacked it for 1 s; within that second, a query of that partition [can fail](CRASH-261-default-bolt-reads-in-a-stall.md), and so can a session that got its bookmark.
HTTP requests, and so checkouts, are unaffected. Two messages have a new field from cluster version 5 on.

**Limits.** A new leader learns that the epoch is tracked from the gateways, so a restart of all gateways together with an election forgets it. A gateway that reaches the leader only through a relay, and restarts within 1 s, goes unnoticed. Neither has a test.

**Tests.** `test_rollback_binds_a_gateway_behind_a_cut_link`, `test_next_transaction_follows_the_epoch_of_a_crashed_gateway` and `UncommittedEpochProbeTest`.
