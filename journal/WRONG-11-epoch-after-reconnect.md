# WRONG-11: an HTTP client's epoch decreased on a new connection

**Found by** reading the documents, and confirmed by a model tester of recorded histories. **Partly fixed.**

**Cause.** The order of epochs was state of one connection.

**Fix.** A connection's first query waits for the leader's closed epoch, as in [WRONG-10](WRONG-10-bolt-session-after-rollback.md).
That covers a gateway that lags, was paused, or is cut off for less than the wait.

**Still open.** `min_epoch` prevents all three.

| Case | Why |
| --- | --- |
| The new gateway reaches no leader within the wait | It cannot tell a cut-off from the loss of the quorum, during which the interface requires an answer from the last closed epoch, however old. The new request carries nothing of the old connection. |
| The earlier reply had `closed: false` | The next query looks like that of a new client, which must get the closed epoch: the newer one is unreadable on the stalled partition. |
| A new leader knows an older closed epoch, for example after a restart with one partition down | The log records a close only in the next entry, and only the missing replicas could confirm it. No acknowledged event is affected. |

**Attempt.** Reading only epochs whose close the log has recorded fixed the third case in its script. On an idle local cluster it raised the median
latency with `max_staleness_ms: 0` from 1.7 ms to 35 ms, and the default age from 12 ms to 26 ms. It also contradicts the interface's
"newest closed epoch", which three unit tests assert. It was not adopted.

**Tests.** `tests/cluster/test_session_order.py` fails on 93a4d2e. `tests/known_bugs/test_session_epochs.py` shows the second case.

**Cost.** One confirmed probe per connection. Without a leader, the first query waits as described in WRONG-10.
