# WRONG-10: a Bolt session's epoch decreased after an uncommitted transaction

**Found by** model testers of the clients and of recorded histories: 7 decreases in 4,333 transactions on a healthy cluster.

**Cause.** Drivers take a bookmark only from `COMMIT` and from an auto-commit result. The next transaction could
reach a gateway that had not yet learnt the epoch. Drivers share connections among sessions, so a gateway cannot
tell which transaction follows which.

**Fix.** The first query of every transaction waits for a freshness probe that was sent after its arrival. The reply
carries the leader's closed epoch, which is at least any that a gateway has learnt from that leader. The wait ends after a third of the timeout,
or once the gateway has run for `max_ready_age_ms` without a leader. A pause of the process restarts that period. The first version waited 100 ms in both
cases, which was too short for a resumed gateway, and limited each connection to 10 transactions a second without a quorum.

**Test.** `tests/cluster/queries/test_session_order.py`, which fails on 93a4d2e, and `SessionOrderTest`. With the Python driver, the original script
saw no decrease in 1,052 transactions.

**Cost.** One confirmed probe per transaction; concurrent transactions share it. The median of `RETURN 1` on loopback, on a loaded machine,
rose from 0.03 ms to 0.22 ms. Across hosts it is a round trip to the leader and one from there to a quorum.

## After an unclosed epoch

While a partition stalled, a transaction with `max_staleness_ms` read an unclosed epoch and was rolled back, or failed. The session's next transaction, on another connection,
read the closed epoch. Only the connection remembered the newer one.

**Fix.** The gateway announces such an epoch to all gateways, and answers `ROLLBACK` or `RESET` once the running ones have confirmed it. A failure or a lost connection announces it too, without a wait.
Every later Bolt transaction reads at least that epoch, until it closes. That makes no query fail: a surviving replica has the epoch, and a partition without any replica fails at every epoch.
HTTP requests are unaffected.

| Option | Why not |
| --- | --- |
| An explicit transaction reads no unclosed epoch | `executeQuery` and `executeRead` are explicit. Every bounded query of a driver would fail in a stall. |
| Every Bolt transaction reads the newest epoch in a stall | Gateways notice a stall at different times, and all default reads would change |
| Announce before the rows are sent | It would also cover a gateway's crash, but each bounded transaction in a stall would wait for all gateways, and committed ones would move all default reads |

A model tester of Bolt sessions found two faults in the first form of this fix, which no release had:

| Fault | Fix |
| --- | --- |
| Replicas that were cut off only from the sequencers counted as down, so one client's rollback failed all default reads of their partition | A replica counts as down only if it has [closed its connection to this gateway](WRONG-360-rollback-just-after-replicas-stop.md). One that falls silent counts as running, and the second case below applies. |
| `ROLLBACK` waited without end for a gateway that had started without a link to the sequencers, and so did not know the cluster version | A gateway that has received the field also sends it. The wait ends after 2 s in any case. |

**Cost.** In a stall, such a rollback takes a round trip to every gateway, and up to 2 s if one has just fallen silent. Other clients' default Bolt transactions then have `closed: false`.
`ReadinessAnnouncement` has a new field from cluster version 5 on; below that, the epoch binds only the gateway's own connections.

**Tests.** `tests/clients/test_bolt_sessions.py`, `test_bolt_cut_links.py` and `UncommittedEpochTest`.

## A broken connection that the gateway has not noticed

A transaction that has read an unclosed epoch now also announces it after staying open for 500 ms. A driver needs 5 s to give up a silent connection, and waits about 1 s before it retries a managed transaction, so both follow that epoch.

**Cost.** In a stall, such a long transaction moves default Bolt reads as a rollback does, even if it commits. Each transaction at an unclosed epoch starts a timer.

**Test.** `test_next_transaction_follows_the_epoch_of_one_that_stays_open`. The expected failure of this case is no longer strict, because a slow client now passes it.

## What no gateway can fix

A driver takes no state from an uncommitted transaction, and names no session. So the next transaction of a session, T, sends the same bytes as the first one of a new session, N.

| Case | Proof |
| --- | --- |
| T reaches a gateway G that is cut off | In history A, all hosts that G cannot reach, with most sequencers, lose power at time t. G must answer N with its last closed epoch E. In history B, they are only cut off at t. To them G is down, so they must close later epochs and answer with one, which a session reads and rolls back. G receives the same input in both, so it answers T with E. A lease only moves the error: either G refuses in A, or the others stop when G is down. |
| A partition's running replicas cannot apply the unclosed epoch, as when they wait for memory | N must read that partition at the closed epoch, and T must not. The gateway answers both, once the partition has lagged for 1 s. |
| The client has lost its connection, the first gateway has not noticed, and T follows within 500 ms or only the bookmark was lost | The cluster sees an open or a committed transaction, and N. N must read the last closed epoch, which default reads are promised in a stall, and T must not. |

**A failed attempt** at the last case announced each unclosed epoch at once, not after 500 ms. Its expected failure then passed. But after one committed transaction with `max_staleness_ms` in a stall,
another session's default read got that unclosed epoch 12, not the closed epoch 6. One bounded client would so move all default reads in every stall, also past a partition that has just begun to lag. The change was discarded.

Refusing transactions on a gateway without a leader, as the record suggests, is the first horn: it ends all Bolt queries while most sequencers are down.
Refusing only while another gateway is ready keeps those, but covers only a gateway that reaches gateways and no sequencer, and only from 2.5 s on, since readiness outlasts a leader by 2 s.
Routing tables already omit that gateway. The leader covers [a cut link between gateways, and a gateway's crash](WRONG-151-cut-link-between-gateways.md).

A session that commits each transaction, or passes `min_epoch` in its metadata, is immune. `tests/known_bugs/test_session_epochs.py` shows each case.
