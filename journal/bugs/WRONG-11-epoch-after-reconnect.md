# WRONG-11: an HTTP client's epoch decreased on a new connection

**Found by** reading the documents, and confirmed by a model tester of recorded histories. **Partly fixed.**

| Cause | Fix |
| --- | --- |
| The order of epochs was state of one connection. | A connection's first query waits for the leader's closed epoch, as in [WRONG-10](WRONG-10-bolt-session-after-rollback.md). That covers a gateway that lags, was paused, or is cut off for less than the wait. |
| Queries read an epoch whose close was only in the sequencers' memory. After a restart with one partition down, nobody could confirm it again. | A gateway treats an epoch as closed only once a committed entry records that. |
| Without a leader, the remaining members may not know the last committed entry. | Gateways announce their closed epoch to each other. |

The first attempt at the second row raised the idle latency with `max_staleness_ms: 0` from 1.7 ms to 35 ms, because an idle log records a close only
every 50 ms. The closed epoch now takes the age of the empty, durable epochs after it, which hold the same events.

**Still open.** `min_epoch` prevents both cases. In each, the gateway receives the same input in two histories that require different replies.

| Case | The other history |
| --- | --- |
| The new gateway is cut off, and the others have moved on | The other hosts have lost power. Queries must then continue at the last closed epoch. A lease could only turn that reply into an error. |
| The earlier reply had `closed: false` | The query is a new client's, which must get the closed epoch: the newer one is unreadable on the stalled partition. |

The leader's [uncommitted epoch](WRONG-151-cut-link-between-gateways.md) does not help HTTP: every reply with `closed: false` would raise it, so one bounded client would move all default queries and every new connection off the closed epoch.

**Tests.** `tests/cluster/queries/test_session_order.py` and `SessionOrderTest`. `tests/known_bugs/test_session_epochs.py` shows both open cases. [WRONG-10](WRONG-10-bolt-session-after-rollback.md#after-an-unclosed-epoch) closes the second for Bolt, and has the proof of the first.

**Cost.** One confirmed probe per connection. An epoch becomes readable one commit later, together with its acknowledgement.
