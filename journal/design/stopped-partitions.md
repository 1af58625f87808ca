# When a query stops waiting for a partition

**Problem.** A query without `max_staleness_ms` that needed a partition whose replicas were all paused or dead waited for its whole timeout, 5 s by default, and so did
the replies behind it on its connection. [The earlier decision](hedging.md) was that such clients prefer an answer, and that a remembered silence must not fail the first
query after a resume. Both still hold.

| Evidence | Why it does not suffice alone |
| --- | --- |
| The partition is stalled (250 ms) | One replica of three still answers at the closed epoch. |
| The replicas are silent toward this gateway, as for bounded queries | A brief overload of either side looks the same. |
| The sequencers report every replica as down (1 s) | The report outlasts a resume. It also appears when only the sequencers' links have failed, and for a moment after a whole host was paused. |
| Every connection fails | A supervisor may restart the process within a few hundred milliseconds. |

**Decision.** A query fails when the sequencers' report and its own read agree. A failed connection confirms the report at once. Silence confirms it only after the report has stood
for another second and the read has waited 500 ms, or a third of its time. The partition must also be stalled, because that timeout grows with the size of the epoch, and a
replica reports nothing while it applies one. No message changed.

| Fault, in the simulation, with a timeout of 30 s | First query | Later queries |
| --- | --- | --- |
| Replicas killed | Fails within 1.2 s | Fail within 20 ms |
| Replicas paused | Fails within 2.2 s | Fail within 520 ms |
| Replicas paused for 1.7 s | Answered | Answered |
| All nodes paused for 5 s, the replicas for 5.9 s | Answered | |

**Cost.** No observer can tell a long pause from a stop, so a query with a long timeout now fails in a pause of over 2 s that it used to outlast. The 500 ms of each later
query are the price of answering the first one after a resume. Over TCP, a failed connection takes up to the backoff of 200 ms, plus `peer_connect_timeout_ms` if the host is off.
The exports of a backup still wait until their timeout.

**Tests.** `tests/simulation/stopped_partition_test.cc` and `test_query_on_a_stopped_partition_fails_early`.
