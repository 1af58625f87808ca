# Intervals and queue bounds of the sequencers

This records [commit 25a88fa](unreleased-work.md), which lacks the fixes of 0.2.1.

The values that [epoch-protocol.md](epoch-protocol.md), [epoch-latency.md](epoch-latency.md), [clock-steps.md](clock-steps.md) and
[resource-limits.md](resource-limits.md) arrived at.

## Sealing

**Interval.** With input waiting, epochs are at least `min_epoch_interval_ms` apart, at least
`epoch_interval_per_server_us` times the number of storage nodes, at least
`epoch_interval_per_replica_us` times the number of replicas, and at least a sixth of the measured
time to close one. By default that is 2.4 ms with 12 replicas, 9 ms with 180 replicas on 12 nodes,
36 ms with 180 nodes, and the maximum of 200 ms with 1,000. An epoch that reaches 4 MiB or 8,192 batches is sealed
early. Without input there is an empty epoch every 50 to 200 ms, which storage nodes need not sync.

**Large epochs.** An epoch with more than `max_delivery_bytes` for one node is sent in parts of 1 MiB. An
update of a replicated index reaches a storage node once, and a node delete once for each of its replicas. A
request that would bring one node more than `max_broadcast_bytes` of node deletes is refused with 413.
Below that limit it can still stall the storage nodes: 400 MB per node stalled them for 0.8 s.

**Catching up.** After heavy ingestion has stopped for 0.25 to 1 s, or from 0.1 s with a change of leader, the leader admits the backlog
at `catch_up_rate_percent` of the earlier rate, for at most 2 s, so that applying it does not delay queries.

## Queues

At most `max_held_bytes` of batches wait at the leader, of which early batches may use half. Deletes, noops and replays have a
reserve of a quarter of `max_held_bytes` at the leader and of `max_ingest_bytes` at each gateway, plus one request. A member caches at most
`cache_bytes` of entries and as much of slices, so its memory does not depend on the log's size.

| Other queue | Bound |
| --- | --- |
| Unanswered ingestion requests of a gateway | 65,536, then `THROTTLED` |
| Requests that wait for a gateway's link to the leader | Half of the request's timeout, then `THROTTLED` |
| Commands at a gateway, and at the leader | 4,096, then `THROTTLED` |
| Freshness probes at the leader | 4,096, then the oldest is dropped |
| Uncommitted epochs | 4,096, then sealing waits |

| Partition | Backlog limit |
| --- | --- |
| Slow: a majority of its replicas reports and follows the log | What it applies in `target_lag_ms`. Below `min_backlog_bytes`, twice that, and at least 256 KiB. |
| Stalled: a majority has been silent for 600 ms, is loading, or has a full disk or a sync that has lasted 10 s | `max_unclosed_bytes` |

## Log budgets

| Kept for | Budget |
| --- | --- |
| A replica that is loading, being copied or catching up, and for 15 s after its last progress | Three quarters of `max_log_bytes`, leaving 1.25 disk reserves |
| The epochs within `retention_ms` | Half of `max_log_bytes`. A disk that is too small for that throttles ingestion. |
| A replica that is down | `catch_up_log_bytes` and ten times `retention_ms`, leaving 2 disk reserves |

## Epoch time

| Situation | Epoch time |
| --- | --- |
| A minority of the clocks is wrong | Unaffected |
| Most clocks step and return before that delay, also during an election or a restart of the processes | Unaffected |
| The processes were down, or the host was suspended | Correct at once. The host's uptime accounts for the gap. |
| All hosts were rebooted | The wall clocks are trusted at once, unless they imply over 180 days of downtime, which counts as a step. Start the nodes after time synchronization. |
| A member without a `clock` file, or after a reboot, joins a running group | It takes the group's time if its own clock is ahead. |
| No member has a `clock` file, as in a new cluster or on data of 0.1.0 | The wall clocks are trusted at once. |
| Most members' virtual machines were paused with their clocks frozen | The correction of the wall clocks counts as a step. |
| Epoch time is ahead of the clocks | It runs at half speed until they catch up. To reset it, restore a backup into a new cluster. |
