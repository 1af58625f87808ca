# Charges and thresholds of the throttle

The values that [resource-limits.md](resource-limits.md) and the fixes of 0.2.1 arrived at, as of commit `eb34ff64`.
[The manual](../../docs/resource-limits.md) has what an operator needs.

## Reserves

Each sequencer and storage node measures its memory and disk every 250 ms, and each gateway its memory.

| Resource | Available | Reserve |
| --- | --- | --- |
| Host memory | `MemAvailable` | 256 MiB plus an eighth of the process's resident memory; at least 5% and at most a third of the limit |
| cgroup v1 or v2, and each ancestor | The limit (or a lower `memory.high`) less the usage without page cache | The same |
| `RLIMIT_AS`, `RLIMIT_DATA` | The soft limit less the mapped memory. Under such a limit the heap unmaps its free pages. | The same |
| Disk | Free space of the data directory's file system | 5% of the disk, between 256 MiB and 1 GiB, and at most a quarter of it. A storage node adds what a round of checkpoints needs, and a sequencer the size of its snapshot. |

Other processes on the host, in the cgroup or on the disk count too. The disk reserve includes the [claims](capacity.md#one-disk-budget) of all nodes on the file system.

| Requests | Stop when |
| --- | --- |
| With an upsert | The request could reach either reserve on a majority of one partition's replicas, or of the voting sequencers |
| All | It could leave such a majority less than a quarter of its memory reserve, plus up to 32 MiB for the buffers of a sequencer's snapshot, or less than the disk space of the checkpoints or the snapshot plus up to 4 MiB |

A request is charged at an upper estimate of what it takes,
so large requests stop before small ones.
If the error names more KiB for the request than there is room for, send fewer events per request. From
2 MiB on, the error has that number as `charged_bytes`, and `ingest`, `import` and `restore` halve their
requests. The leader charges its own memory four copies of a request, and one more for each follower.

| Event | Memory charged, beyond one or two copies of its bytes |
| --- | --- |
| Node upsert | 96 bytes, 16 for each property, and over 200 for each indexed one |
| Edge upsert | 880 bytes, 152 for each declared property up to 27 and 56 for each further one, and 2,048 for a wide id with a time |
| Edge delete | 96 bytes, and 24 for each property that the type declares |
| Node delete | About 100 bytes for each replica on the server, until the next sweep, and more for each index of the label |

The checkpoint of every replica holds all [replicated indexes](../../docs/schema.md#indexes). So an upsert of such a
property, also of an existing value, is charged 28 bytes of disk space and the length of a string for each
replica on the host. Nodes on one host are charged as if they shared a disk.

A gateway refuses a body of 256 KiB or more at once, with `THROTTLED` and `charged_bytes`, unless its own
process has four times that size available. The leader does the same with three times the size of the encoded
events. A node that has no memory to receive a message drops the connection, and the sender tries again.

Each change of the schema keeps a copy of it in memory for `retention_ms`. A further change gets `THROTTLED`
if those copies would exceed a quarter of the available memory of any node. The delete of a split hub
keeps such a copy too, and waits under the same condition as a [move](../../docs/membership.md). While upserts are throttled,
it waits only under the condition for a change of the schema. In each replica, a label also takes 320 bytes, an empty index 1,024, an edge type 1,280 and an edge property 128. If the new ones of a change take over 1 MiB on a
storage node, it waits for that node's report, and gets `THROTTLED` above a quarter of its available memory. The first schema, as in a restore, may take all of it above the reserve.

A follower with less memory than a majority is sent no entry above a quarter of its available memory, unless nothing has
committed for 3 s. It lags until a snapshot includes the entry, and `problems` in the status names it.

The [hashes of streams](sequencer-parameters.md#streams-and-replays) take at most a sixteenth of the smallest sequencer's memory. A stream needs up to 425 kB of that and never expires, so
a sequencer with 16 GiB allows 2,500 streams of 100,000 events or more.

The leader also admits only what its own memory takes. Below its reserve, it hands over to a sequencer that has twice
its reserve or can admit twice as much, once it has led for 10 s. A sequencer below its reserve stops sending epochs while a majority
has twice theirs, so the storage nodes move to another.

While a partition is down, its backlog is limited by the last measurements of its replicas.

## Work that waits

A storage node measures its memory again whenever its work may have used an eighth of what remains.
Work that does not fit waits while the node answers queries, and `problems` in the status names it:
`node n7 is low on memory: its index build waits`. The metric is `epochgraph_storage_waiting_work`.

| Work | Waits below | Meanwhile |
| --- | --- | --- |
| Hub split | 5/4 of the memory reserve | The leader abandons the split, and tries again with twice the spare memory. |
| Hub merge | 5/4 of the memory reserve | The leader abandons the merge, and the hub stays split. |
| Index build | 9/8 of the reserve | The unfinished index is discarded, and queries scan the label. It is built again once there is more room. |
| Indexes at a restart or in a copy | Half of the reserve | They are left to an index build. |
| Next epoch with an upsert, if it can close without this node | Half of the reserve; 7/8 if the process is also a sequencer | The replicas serve the epochs that they have. The rest is for a gateway or sequencer in the process. |
| Next epoch, checkpoint load, receipt of a replica copy | An eighth of the reserve; 12 MiB if that is more, up to 3/16 | The replicas serve the epochs that they have. Tombstones are swept at once. |
| Catch-up, checkpoint | The disk space of a round of checkpoints | The node writes checkpoints as the horizon advances, and then follows the log again. |

A minority of replicas that waits falls behind, and ingestion goes on. Give such a node more memory,
or start it on an empty directory once the data has shrunk. If the next epoch waits on a majority,
ingestion stops until they get more memory. That can follow a lowered limit
or a request that release 0.2.0 accepted.

The source of a replica's copy keeps every version since the copy began. Once it has less than 9/8 of its memory reserve, it writes the rest
of the copy to a temporary file at full speed, releases those versions, and sends the file at `transfer_bytes_per_second`. The file takes only disk space
beyond twice the disk reserve and the next checkpoints. Without that space the versions can fill the memory. The source's next epoch then waits until the
copy ends, and acknowledgements wait too unless the other replicas form a majority.

## A full disk

A node that gets near its disk reserve removes its spare log segments. A storage node then writes
checkpoints early to release its WAL, and a sequencer keeps less of its log for replicas that are behind.

If another program fills the disk, the node deletes its `ballast` file of up to 8 MiB, which lets it
restart and close epochs. Once that is used up, it repeats its writes until there is space. The
cluster goes on if such nodes are a minority. A file system that reports the lack of space only at a
sync stops the node.

Release 0.2.0 could fill a disk so far that no checkpoint or snapshot fits. Such a node starts and
answers queries. A storage node that starts with less than a quarter of its disk reserve writes
checkpoints of early epochs during its replay, and releases the WAL behind each. That reaches only the
epochs that were older than `retention_ms` at the stop, so a second restart can be needed.

## Slow and stalled partitions

| Partition | Backlog limit |
| --- | --- |
| Slow: a majority of its replicas reports and follows the log | What it applies in `target_lag_ms`. Below `min_backlog_bytes`, twice that, and at least 256 KiB. |
| Stalled: a majority has been silent for 600 ms, is loading, or has a full disk or a sync that has lasted 10 s | `max_unclosed_bytes` |

## The sequencers' log

A sequencer always keeps the epochs that a majority of some partition still needs. It keeps more within
these budgets:

| Kept for | Budget |
| --- | --- |
| A replica that is loading, being copied or catching up, or a sequencer that was sent a snapshot, and for 15 s after its last progress, or a third of `erasure_delay_ms` if that is less | Three quarters of `max_log_bytes`, leaving 1.25 disk reserves |
| The epochs within `retention_ms` | Half of `max_log_bytes`. Disks of a majority that are too small for that throttle ingestion. A minority keeps less, leaving half of its disk reserve. |
| A replica that is down | `catch_up_log_bytes` and ten times `retention_ms`, leaving 2 disk reserves |

Each trim writes a snapshot, so it normally waits until it releases as many bytes as the last snapshot took, or
10,000 entries. It does not wait while the log exceeds three quarters of `max_log_bytes`. Within two snapshots of the
disk reserve, a sixteenth of those bytes is enough. A `max_log_bytes` below the size of the snapshot therefore costs
frequent snapshots under load, at most one per second.

If `retention_ms` exceeds its budget, the older epochs stay readable with `at_epoch`. Each sequencer keeps
their times, catalogs, positions and metadata in the files `history-EPOCH`, in addition to `max_log_bytes`, until they expire.
A replica that is copied meanwhile lacks these epochs. So does a gateway that has restarted or was cut off, in two cases:

- The leader has received a snapshot since they left the log.
- The leader has restarted without the files. It writes none below cluster version 3 or for a trim whose records exceed 32 MiB,
  removes them below two disk reserves, and loads only as many as fit in a quarter of its available memory,
  none of them larger than a sixteenth of it.

## Widened edge blocks

An upsert whose value is far from the others of its block, or is the first to replace a null, widens that column for the whole block.
A storage node does that only with spare memory and disk space. Otherwise the edge gets a block of its own, which is the [charge](#reserves) of every edge upsert.

## Queues and gateways

Each queue, such as partly received requests or a gateway's waiting events, is limited to a sixth of the available memory, but always takes one request.
New streams get `THROTTLED` while a gateway without storage has under a quarter of its reserve.

## Moves

Each partition and each target has one move at a time. A rebalance skips a move that does not fit above the target's reserves.
The replica of a server that is down may take half of a spare's reserves, or all of an empty one.
