# WRONG-10: a Bolt session's epoch decreased after an uncommitted transaction

**Found by** model testers of the clients and of recorded histories: 7 decreases in 4,333 transactions on a healthy cluster.

**Cause.** Drivers take a bookmark only from `COMMIT` and from an auto-commit result. The next transaction could
reach a gateway that had not yet learnt the epoch. Drivers share connections among sessions, so a gateway cannot
tell which transaction follows which.

**Fix.** The first query of every transaction waits for a freshness probe that was sent after its arrival. The reply
carries the leader's closed epoch, which is at least any that a gateway has learnt from that leader. The wait ends after a third of the timeout,
or once the gateway has run for `max_ready_age_ms` without a leader. A pause of the process restarts that period. The first version waited 100 ms in both
cases, which was too short for a resumed gateway, and limited each connection to 10 transactions a second without a quorum.

**Still open.** The cases of [WRONG-11](WRONG-11-epoch-after-reconnect.md), for the same reasons. A committed transaction is immune to them.

**Test.** `tests/cluster/queries/test_session_order.py`, which fails on 93a4d2e, and `SessionOrderTest`. With the Python driver, the original script
saw no decrease in 1,052 transactions.

**Cost.** One confirmed probe per transaction; concurrent transactions share it. The median of `RETURN 1` on loopback, on a loaded machine,
rose from 0.03 ms to 0.22 ms. Across hosts it is a round trip to the leader and one from there to a quorum.
