# Intervals, queue bounds and rules of the sequencers

The values that [epoch-protocol.md](epoch-protocol.md), [clock-steps.md](clock-steps.md), [replay-rule.md](replay-rule.md) and
[sequencer-recovery.md](sequencer-recovery.md) arrived at, as of cluster version 4. [resource-parameters.md](resource-parameters.md) has the log's budgets.
[Commit 25a88fa](unreleased-work.md) sealed at a sixth of the time to close an epoch ([epoch-latency.md](epoch-latency.md)), and trusted the wall clocks
after a reboot of all hosts unless they implied over 180 days of downtime.

## Sealing

**Interval.** With input waiting, epochs are at least `min_epoch_interval_ms` apart, at least
`epoch_interval_per_server_us` times the number of storage nodes, at least
`epoch_interval_per_replica_us` times the number of replicas, and at least a third of the measured
time to close one. By default that is 2.4 ms with 12 replicas, 9 ms with 180 replicas on 12 nodes,
36 ms with 180 nodes, and the maximum of 200 ms with 1,000. An epoch that reaches 4 MiB, 8,192 batches or 256 KiB of stream names (with 20 bytes for each) is sealed
early. Without input there is an empty epoch every 50 to 200 ms, which storage nodes need not sync.

**Large epochs.** An epoch with more than `max_delivery_bytes` for one node is sent in parts of 1 MiB. An
update of a replicated index reaches a storage node once, and a node delete once for each of its replicas. A
request that would bring one node more than `max_broadcast_bytes` of node deletes is refused with 413. So is one whose
node deletes, times the partitions, exceed `max_broadcast_deletes`: by default 16,666 deletes with 60 partitions. `epochgraph ingest`
then sends smaller requests. With very long ids, a request within both limits can still stall the storage nodes: 400 MB per node stalled them for 0.8 s.

## Queues

After heavy ingestion has stopped for 0.25 to 1 s, or from 0.1 s in an election, the leader admits the backlog at
`catch_up_rate_percent` of the earlier rate, for at most 2 s, so that applying it does not delay queries.

At most `max_held_bytes` of batches wait, of
which early batches may use half; further ones are refused at once. The limit is lowered to a quarter of the
leader's available memory.

While a node is short of memory or disk space, only batches with a new upsert wait, and a schema change
that adds an index is refused.
Batches of deletes and noops, and replays, pass the waiting upserts of other streams. They have a reserve of
a quarter of `max_held_bytes` at the leader and of `max_ingest_bytes` at each gateway, plus one request.
Within a stream the order holds, so send deletes on a stream of their own.

| Other queue | Bound |
| --- | --- |
| Unanswered ingestion requests of a gateway | 65,536, then `THROTTLED` |
| Requests that wait for a gateway's link to the leader | Half of the request's timeout, then `THROTTLED` |
| Commands at a gateway, and at the leader | 4,096, then `THROTTLED` |
| Freshness probes at the leader | 4,096, then the oldest is dropped |
| Uncommitted epochs | 4,096, then sealing waits |

## Disk and memory

The log is trimmed to a snapshot. A member's
disk normally holds the input of one retention period: about 45 bytes per event, or
0.7 GB at 250,000 events/s. A bulk load at 2 million events/s needs 5.4 GB on each member; a smaller
`retention_ms` reduces that. Memory does not depend on the log's size: at most `cache_bytes` of entries
and as much of slices, plus the waiting batches. A sequencer lowers `cache_bytes` to a sixteenth of its memory limit.

| File in `sequencer/` | Contents |
| --- | --- |
| `state` | Raft's term and vote |
| `clock` | The offset of the member's time from the host's uptime |
| `snapshot-INDEX` | Catalog, stream positions and hashes at the start of the log |
| `log/` | The entries after the snapshot |
| `log_lost` | Empty; present while a member that lost its log is being refilled |

## Epoch time

| Situation | Epoch time |
| --- | --- |
| A minority of the clocks is wrong | Unaffected. A member that is down votes for no step. |
| Most clocks step and return before that delay, also during an election or a restart of the processes | Unaffected |
| The processes were down, or the host was suspended | Correct at once. The host's uptime accounts for the gap. |
| All sequencers' hosts were rebooted, or the data is from 0.1.0 | A gap of up to a minute since the last epoch is trusted at once. A longer one counts as a step. |
| A member without a `clock` file, or after a reboot, joins a running group | It takes the group's time. |
| A new cluster starts | The wall clocks are trusted. Here and after a reboot, epochs wait while the members that are not heard could change the majority's time by over 2 s. |
| Most members' virtual machines were paused with their clocks frozen | The correction of the wall clocks counts as a step. |

For each sequencer, `/v1/status` has `clock_skew_ms` (its wall clock minus epoch time) and
`recent_clock_step_ms` (the largest step of over a second in the last 10 minutes). A skew above 2 s is
listed in `problems`. A rebooted member that has no leader yet compares the clocks with each other.

Whenever epoch time is over 2 s ahead of most clocks, a request gets `UNAVAILABLE` if one of its edges is
closer in time to the clocks than to epoch time, is live by the clocks, and would expire before they have caught up.

The 6.5 hours of [unconfirmed time](unconfirmed-time.md) apply to each power cut or step, not to their sum.

| Follows `unconfirmed_time` | Follows `epoch_time` |
| --- | --- |
| `datetime()` and the other clock functions | The removal of expired edges from memory, checkpoints and backups |
| Which edges a `ttl` hides from a query | Whether an upsert finds an edge expired. That of a hidden edge keeps its other properties. |
| | Retention, and the deadlines of `suppress_for` |

The log records both times, so a result remains a function of the epoch and the parameters. `epoch_time` never decreases.
`unconfirmed_time` does when the clocks are set back, and the hidden edges then return. One wrong clock or a stopped member does not change it.

## Streams and replays

A repeated event is skipped only if the leader has compared it with the accepted one. The reply counts such
events in `skipped_count`, also those that the gateway itself sent twice across a change of leader. Every
comparison rests on a 32-bit hash of the event's record.

| A stream keeps | It compares |
| --- | --- |
| The first event's hash | That event |
| A window with the hashes of its latest 100,000 to 1,100,000 events | Each of those |
| A checksum of each block from seq 1,000n + 1 to 1,000n + 1,000, for 20 times as many events | A block that lies whole in one request |
| A 64-bit sum over the seq and hash of every event | A request from seq 1 up to the window. A producer can [verify a longer prefix](../../docs/http-api.md#replays) with it. |

A request with a different event, or with one that none of these covers, gets `SEQUENCE_CONFLICT`. Backups contain
all four. A stream has no sum if any of its hashes was unavailable: it had outgrown its window before
[cluster version](../../docs/formats.md) 4, or a bulk load or the operator set its position.

A name that is dropped and added again has a new id, so one event can have several records. The stream stores
from which seq on each applied, and a replay is compared with that one.

All windows share one budget: `max_stream_hash_bytes`, or a sixteenth of the smallest sequencer's memory limit if that is
less. The leader writes it to the log, so every sequencer evicts the same hashes. A hash counts as 4.25 bytes.

- Each stream keeps its latest 100,000 hashes, 425 kB. A request or a restore that would take these over the budget is
  `THROTTLED`. A stream that already has them is never throttled for this.
- The streams that have reached 100,000 share the rest equally, rounded down to a power of two.
- A leader raises the budget only after every sequencer has reported its memory.

The leader also decides who may write, on the state that directly precedes the write in the log:

| Write | Refused if |
| --- | --- |
| Events, a source's change, or a schema other than the backup's | A [restore](../../docs/backup.md#restore) is incomplete |
| Events | A [recovery](../../docs/backup.md#stream-positions) did not prove the stream's position, and the operator has not confirmed it |
| The start of a restore | The cluster has a stream or a source, or below cluster version 4 another schema |
| A later step of a restore | That restore is complete, cancelled or replaced |
| HTTP events for `NAME/P` or `NAME/replayed-quarantine` | The source `NAME` exists or has existed |
| A `PUT` of the source `NAME` | A stream `NAME/P` has HTTP events, or offsets of another topic |

The work for an epoch depends only on the streams that it advances. Snapshots are written and decoded on
worker threads. The event loop handles all streams only to encode their positions for a gateway that starts,
and when their share of the budget falls.

## Failures and elections

| Fault | Result |
| --- | --- |
| The leader's process ends | Its connections break, and an election starts within 100 ms. |
| The leader is paused or cut off | An election starts after `election_timeout_ms` (350) plus up to a third of it. |
| The leader's disk stalls | The others commit without it, and it resigns after 1 s. |
| Most gateways' batches reach the leader 250 ms late for 4 s, or its round trip to a majority is over four times another member's plus 50 ms for 6 s | It hands over, after 10 s in office and at most every 5 minutes. |
| Any member's write takes 3 s | The status lists the node as `low on disk throughput`. While nothing commits, `age_ms` grows after 1 s. |
| A write finds the disk full | The member repeats it every 250 ms, or every second during its start. The status lists it. |
| Another write or a sync fails | The member stops and logs the cause. |
| A quarter of the memory reserve is in use | The member shrinks its caches to a quarter. |
| The disk is old, empty or corrupt | The member copies the log from the leader. A single member refuses to start instead. |
| A replica's digest differs from its partition's majority | The leader tells that replica to stop. |

Five of six count only once the change to six members is committed. Until a change from six members is committed,
elections and commits also need four of those six.

In groups of three or more, this tolerates old or empty disks on one host at a time, or in one failure domain
that has a minority of the members. A group on a single host tolerates one such disk.

Beyond that, the replicas protect acknowledged epochs. If most members are recovering or down, as after a reboot of all, a
member leads only once half of every partition's replicas have shown that its log has their epochs. Only the replicas of the placement in that log count, so
with two old disks, a log that predates a move can still win while the move's target and another replica are down. A replica that started empty counts only if
all replicas of the partition run and none is ahead. So start the storage nodes with the sequencers. An empty replica is refilled only while there is a leader.

A member has **lost its log** from a start on an empty or corrupt disk until it is `serving`. If such members and those that are down are a majority,
the election waits for all members. If they alone are a majority, it also waits for every storage node.

A disk may also be from a time when the group had one or two members. While it recovers, so small a group elects a
leader only after 1 s, and once every other sequencer that it hears, or that the configuration file lists, has answered. Only cluster creation
(`cluster start`, `epochgraph init`) formats a member, and only a formatted member begins a new log,
so a group that has lost all its disks stops instead of starting again at epoch 0.

Three members stall with one dead and another recovering. So do four rebooted members with one dead, six with two dead and another recovering, a group whose
running members share one host, a recovering group of one or two whose configuration lists a sequencer that is down, and a
rebooted group while a partition lacks its majority.

### A gateway without a link to the leader

From cluster version 4, a gateway that reaches any follower of the leader serves writes and bounded reads through that follower, the *relay*.

| Condition | The gateway |
| --- | --- |
| No answer to its probes has arrived for `leader_timeout_ms` (100) | Also sends its probes through every other member |
| Answers have come through a follower, but not directly, for another `leader_timeout_ms` | Sends its batches and commands through that follower, the unanswered ones again, and takes its feed of epochs |
| The relay fails or loses the leader | Chooses another one in the same way |
| Direct answers have arrived for 1 s, or a new leader is elected | Returns to the direct link |

Meanwhile the gateway stays ready, its status names the relay under `problems`, and its gauge `leader_relayed` is 1.
`age_ms` counts from the gateway's own probe, which the leader confirms with a quorum, so a slow relay only makes it larger.

The relay keeps no state. It answers `THROTTLED`, which the gateway retries, while 8 MiB wait for its link to the leader, or if it lacks the memory for two copies of a batch.
A request that arrives on both routes takes effect once: a batch by its stream's position, and a command because the leader keeps its replies to the last 10,000 commands of its term.

### Two processes with one id

The log records each start of a member, and the member stops recovering only after that record is committed.
Its earlier processes then count as recovering, so a replaced host that returns completes no majority. Such
a process logs an error when it reads the record, and rejoins as a new start. Two processes that run at once
take each other's connections, so the member is unreliable until you stop one.

### The log's id

The first leader draws a random id for the log. A cluster from an earlier release gets one when it reaches
[cluster version](../../docs/formats.md) 3. Each node keeps the id in the file `log-id` of its data directory, and from
version 4 on also in `identity`, from which it repairs a lost or corrupt `log-id`. A node with
an empty directory takes it from a sequencer whose group is committing. Nodes with different ids refuse each
other's connections, so a cluster can be created again from the same configuration.

| Survivor of the earlier cluster | Result |
| --- | --- |
| A sequencer or storage node, or its disk | It stops once most sequencers have shown another id, and leaves its data unchanged. Move its directory away to let it join. |
| A gateway | It stops likewise, and joins at its next start. |
| A process of release 0.2.0 | Its connections are refused. An empty node takes data from such sequencers only if they are a majority. |
