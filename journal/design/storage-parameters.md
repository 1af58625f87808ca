# Thresholds of the storage engine and its checkpoints

The values that the designs of [adjacency-layout.md](adjacency-layout.md), [lists-in-time-order.md](lists-in-time-order.md),
[update-costs.md](update-costs.md) and [checkpoints.md](checkpoints.md) arrived at, as of cluster version 4, and the cases in which a fast path gives way to a scan.

Every loop draws on a `WorkBudget` (`src/base/work_budget.h`), whose unit is about 10 ns or 32 bytes, and suspends when it
runs out.

## Versions

- The undo records of a node or block form a chain of at most 32 or 255 records. Beyond that they are found through an
  ordered index, which holds one version per epoch of each property or edge.
- An update does not copy long strings. A node keeps those above 256 bytes in their own allocations, and an edge's undo
  record points to those above 16 bytes. A replaced string is freed once the horizon has passed it.
- An edge whose id is above all earlier ids of its type needs no undo record: a read stops at its epoch's greatest id.
- Neither does an insert into a new list. Its row holds the epoch of the insert until the horizon has passed it.

### Order of a list

An edge's **time** is its type's TTL property, or else the type's first `timestamp` property. That property must be among
the type's first 27.

| Edge | Ordered by |
| --- | --- |
| It has a time, and a `string` id or an `int` id outside ±2^40 | Time, id, neighbour. An update of the time moves the edge. |
| Any other | Id, neighbour. An id from a counter is in time order already, and costs no index. |

The order depends only on the edge, so a cursor is valid on every replica.

## Long lists

Each replica derives these structures from its rows. A checkpoint omits them, and loading it rebuilds them.

| Structure | Built for | Serves | Bytes per half-edge |
| --- | --- | --- | --- |
| Id index | A list of several blocks with edges in time order | Upserts, deletes and lookups by id | 9 |
| Totals and neighbour index | A list that reaches 16,384 edges, at least half of them in time order | Counts and sums; the edges of one neighbour | 6.5, and about 3 for the totals |
| Index of repeats | A list with totals | Counts of distinct neighbours | 8 to 16 for each edge that is not its neighbour's newest |
| Window index | Any other list whose blocks overlap in time when it reaches 16,384 edges or is loaded | A window of at most 2,048 edges and 1/128 of the list | One entry, like the id index |

The length is lower for types with more than 11 properties.

Totals are the count of each subtree, and the non-null count and exact sum of the type's first seven `int`, `float` and
`bool` properties. They serve a range of the time together with a filter on the first `bool` property. A read at an older
epoch reverts the list's later changes from a log. The result is the same, but takes a scan of the window, in these cases:

- There is any other filter, or the aggregate is `min` or `max`.
- The list has had more than 262,144 changes since the epoch, or more than half its length. An update counts twice.
- The window has a `float` that is not finite, or whose non-zero magnitude is outside 2^-44 to 2^84.
- The filter is `= false`, and the window also has nulls.
- A deleted neighbour's edge has the same time as about 10,000 others or more, until the next sweep.
- The node is split, and a node of the neighbours' label is split too, or its owner has restarted and not yet swept the moved edges.

The number of distinct neighbours since a time is the number of edges minus the number of repeats. It also takes a scan if the epoch is over 5 s old,
or if more than 128 neighbours are deleted or have an edge after the window or without a time. A list in which about 1,500 edges share one time
loses its index of repeats until the next restart.

## Deletes, expiry and the sweep

| Garbage | Invisible because | Freed by |
| --- | --- | --- |
| Old versions | the horizon has passed them | unmapping the start of the undo log |
| A deleted node and its lists | its incarnation has ended | the sweep, after the horizon |
| Its edges in other nodes' lists | every partition holds a tombstone | the sweep, which then drops the tombstone; in a list with totals, the next maintenance steps |
| Expired edges | every scan filters by the epoch's timestamp | the sweep |

The sweep is one pass over the partition per retention period (`retention_ms`), spread over a quarter of that period. It
also merges small blocks and compacts memory. If that leaves over 1 MB of spare slabs, a second pass moves the
objects out of adjacent slabs, so that memory is released without splitting the other huge pages.
While a partition grows, a cheaper pass compacts its nodes and short lists whenever fragmentation has risen.
While [memory is short](../../docs/resource-limits.md#work-that-waits), the edges of a deleted node stay until the horizon has passed the delete.
An idle partition with nothing to expire is not swept. Until the sweep,
`replica_half_edges` and the degrees that queries use for planning include dead edges; results never do.

## Hubs

A node is split if it has `hub_split_degree` edges, or if it receives a sixth of its partition's edge updates and at least
`hub_split_updates_per_second` (100,000) for half a second. Updates that raise the degree do not
count toward the rate, so an import splits by degree only. The hub's half of each edge moves to the neighbour's partition.

1. The sequencer logs *prepare*. Each partition builds its **fragment** of the hub from the halves that it already has.
2. When a majority of every partition's replicas is ready, the sequencer logs the *cutover*.
3. Reads below the cutover use the owner. Later reads of the hub's edges go to every partition.
4. The owner frees its old halves when the horizon has passed the cutover.

An edge between two split nodes is stored with the one that was split later, or else with the greater key. A split is abandoned before its cutover if
memory is short. At most `max_split_node_count` nodes are split, and `epochgraph_sequencer_split_hubs` counts them.

A split ends when the node is deleted or **merged**. A merge begins once the horizon has passed the cutover, and this has held for half of `retention_ms`:

```text
degree / hub_split_degree + 4 × updates per second / hub_split_updates_per_second < 0.5
```

1. The catalog names the merging node. From then on its owner also applies all its events.
2. The leader reads the fragments in pages and logs their edges for the owner, at 6 MiB/s. The throttle charges them like upserts.
3. A catalog without the node ends the merge. Reads of older epochs still use the fragments.

One node is merged at a time (`epochgraph_sequencer_merging_hubs`). A merge is abandoned, and tried again later, after a change of the leader, after 60 s without
progress, or if memory is short. A hub with an edge of more than 8 MiB of strings stays split. Splits and merges begin only at [cluster version](../../docs/formats.md) 4.

## Value sizes

The limits add up to 209 MiB, so no sequence of upserts makes an element too large for a query's reply, once `max_row_bytes` is raised. Values that 0.1.0
stored above the limits are kept, copied, backed up and restored, and can be overwritten or deleted. An element whose id is
above the limit can only be read and deleted. Checkpoint chunks hold at most 1 MiB, and a backup divides an element with
more than 8 MiB of strings into several entries.

## Detecting divergence

The sequencers' leader compares two hashes between the replicas of each partition. It stops a node whose replica contradicts
a majority. A copied replica adds no vote to that of its source until it has run for 68 minutes without a restart.

If no majority agrees, the partition's replicas answer no reads, write no checkpoints and are listed as `recovering`, while
ingestion goes on. Restart their nodes together, which loads them from their disks again. If they still disagree, the damage
is in a checkpoint: remove the directory of the node that you distrust, and restart the others. The status lists the partition
under `problems` until 512 later samples agree or the leader changes.

Each hash has a version, and only equal versions are
compared.

| Hash | Covers | Compared |
| --- | --- | --- |
| Record digest | The applied records and what they found | Every second |
| Graph hash | Live nodes, edges and replicated properties, read back from the store | A sample every 4 s |

A sample has at least 50,000 elements and at least 1/512 of the nodes with their edges, so the samples cover any partition
within 34 minutes. The hash does not depend on the layout of blocks, on sweeps or on the progress of a split.

Replicas may differ in their indexes, so each checks its own against its nodes and edges: the property indexes, and the keys,
ranges, totals and indexes of [long lists](#long-lists). Every 4 s it checks 20,000 elements or 1/512 of the partition,
whichever is more. On a mismatch the node stops with `the memory of partition N is damaged`. Its next start rebuilds the indexes.

Each node record has a 21-bit checksum of its id's text and its latest properties, except for the bytes of strings above 256 bytes.
Every read, update and checkpoint of the node verifies it. On a mismatch the process aborts with `its values do not match their checksum`,
and its next start loads the replica from the disk.

Each edge block has a 64-bit checksum of its rows. An edge's string of up to 256 bytes has one of 64 bits in a dictionary, and of 22 bits
in its own allocation. Every access verifies them, and a mismatch aborts the process in the same way.

A checkpoint carries the graph hash of the whole partition. A replica recomputes it after loading a checkpoint or a peer's
copy, and treats a mismatch as [corruption](../../docs/durability.md). Checkpoints of 0.1.0 have no hash; the samples cover them.

## Memory

| Part | Bytes per edge, payments graph |
| --- | --- |
| Nodes and both halves, with all properties | 38.7 |
| Allocator slack and spare rows: idle; as a load ends; during the stream | 2.1; 3.1; 3.8 |
| The rest of a storage process that holds one partition of 2 million edges | 3.3 |
| Versions at 250,000 events/s, with 120 million edges | 4.9 |
| Versions of a bulk load, freed by the first sweep one retention period after it | 0.8 |

A load keeps no versions for a type whose `int` ids increase in file order. Any other edge takes a few bytes more for one
retention period if its lists are new. An insert into an older list takes about 36 bytes more.

A worker thread makes memory resident 2 MB ahead of its use. Memory beyond a partition's first 2 MB
uses transparent huge pages if `/sys/kernel/mm/transparent_hugepage/enabled` is `madvise` or `always`.

## Limits

- A read at an old epoch of a list in which very many different edges have changed since then is slow: see the hub's rows above.
- A hub whose edges have small `int` ids or no ids has no totals, so a sum over it needs [partial aggregates](partial-aggregates.md). If those ids do not
  follow the time, a window too wide for the window index scans the list.
- A checkpoint holds one epoch. A replica that loads it cannot serve earlier epochs.
- A query copies one element in one step. Returning a node of 200 MB takes seconds, and delays other work on the storage
  node and the gateway. One above 224 MiB, which only 0.1.0 could store, must be read property by property.
- A replica with damage outside its checksums answers until a sample reaches the damage. They omit strings above 256 bytes,
  old versions, node keys, hash tables, property indexes and the branches of long lists. No check covers the index of repeats.
- A node's hash slots are not released when the node count shrinks; they take about 14 bytes per node.

## Replicated indexes

An index on a new property starts replicated, and one over an existing property starts partition-local. From then on, the
sequencer leader decides from the sizes and the rates of about the last 30 s. There is no schema option.

| Change | When |
| --- | --- |
| Demotion | The replicated indexes exceed `max_replicated_index_bytes`. The one with the fewest reads per byte goes first. |
| Demotion | A partition-local index has over twice the reads per byte and needs the room. |
| Demotion | Existing values change more than 50,000 times a second, plus 4 times for each read per storage node. |
| Promotion | The index fits within three quarters of the budget, and changes at under half of that rate. |

A promotion runs online, for one index at a time. The leader reads the existing values from the partitions and logs them in
pages of up to 64 KiB. It pauses while a [resource limit](../../docs/resource-limits.md) stops growth or the disks lack the room for the next page's charge, and later promotions wait with it. A new leader starts it again.
Queries use the copy from the epoch that completes it.

| Part | Size |
| --- | --- |
| A number of a node with an `int` id; with a `string` id | 33 bytes; 44 bytes |
| A string | 8 bytes more, plus its length |
| A replaced value, for `retention_ms` | 85 bytes |

The replicas of a storage node share one copy, which receives, logs and applies each change once. Each checkpoint holds the
values of its own epoch, so a replica can restart or move by itself. It then uses a copy of its own until the shared one has
all of its retained epochs. A restarting node loads all checkpoints at once if their copies fit in its memory. Otherwise it
loads them one at a time, each when the WAL's replay reaches its epoch.

## Files

All paths are under `DATA_DIR/storage`.

| Path | Contents |
| --- | --- |
| `wal/NUMBER.wal` | WAL segments of `wal_segment_bytes`: each epoch's slices for all partitions of the node |
| `wal/NUMBER.spare` | Segments that are written in advance or kept for reuse: up to 16, or up to the checkpoint threshold below |
| `checkpoints/PARTITION-EPOCH` | The partition at that epoch; `.tmp` while it is being written |
| `topology` | The newest placement, once it differs from the configuration file's |
| `copy_sources` | The peer from which each replica was [recently copied](../../docs/storage-engine.md#detecting-divergence), if there was one |
| `spill` | The data of a slow copy that would not fit in memory. It is unlinked at once, so `df` counts it and `du` does not |
| `ballast` | Up to 8 MiB that the node releases when the disk is full |
| `diverged` | The reason why the node stopped and refuses to start; normally absent |

## Checkpoints

A node receives one message per epoch, writes it with one `fdatasync`, and applies it meanwhile.
Epochs that arrive during a sync share the next one. An epoch without events for the node needs no
sync: it counts as durable at once and is written within 4 s, and the sequencers keep it until then.

A checkpoint is the state at the horizon, the oldest epoch that must stay readable. Later epochs
stay in the WAL, so `at_epoch` works across a restart of the whole cluster. A node writes
checkpoints when the WAL below the horizon is twice the WAL above it, and exceeds this threshold
times a random factor from 1 to 1.5:

```text
min(max(checkpoint_min_wal_bytes, checkpoint_wal_percent of the graph's size in memory),
    checkpoint_max_wal_bytes × replicas on the node / 2)
```

It spreads its partitions over up to 2 minutes, less if `erasure_delay_ms` is below 96 minutes, and writes each in slices of about 0.1 ms between
reads, at no more than `checkpoint_bytes_per_second`. It also pauses, so that waiting for the disk
takes only `checkpoint_disk_percent` of its time, unless it has written less than four times the
WAL's growth. None of these delays applies while the round is too slow to end before the WAL below the horizon reaches
`checkpoint_max_wal_bytes` per replica. Above that size, a round starts whatever the size of the WAL above the horizon. It also starts when
the [disk is nearly full](../../docs/resource-limits.md), or when [deleted data](#deleted-data) is due.

Reserve disk space for the node's checkpoints, a second copy of its largest one, and a WAL of
1.5 times the threshold plus three minutes of the stream. During a bulk import the WAL also holds
one retention period of its data, and what arrives during a round. A restart then takes that much longer.

## Recovery

At start-up a node loads its checkpoints, replays its WAL, and subscribes to a sequencer from there.
The replay collects garbage whenever a partition has grown by an eighth.
The node loads and replays up to `compute_threads` partitions at once.

| Condition | What happens |
| --- | --- |
| Power loss during a write | The incomplete last frame is dropped. It had not been reported as durable. |
| The node is behind, or its disk is old or empty | It catches up from the sequencers' log. If no sequencer's log reaches back that far, it first copies the partition from a peer's memory, at up to `transfer_bytes_per_second` per peer. The sequencers [keep their log](../../docs/resource-limits.md#the-sequencers-log) meanwhile. |
| Corrupt WAL | The WAL is discarded; the node continues from its checkpoints as after an old disk. |
| Corrupt checkpoint | That partition continues as after an empty disk. |
| Corrupt, missing or old `topology` | The node loads every replica on its disk, and takes the placement from their catalogs and the log. |
| A corrupt WAL or checkpoint, and a partition has no other replica | The node stops and leaves its files unchanged. Restore a [backup](../../docs/backup.md). |
| An epoch or a checkpoint does not fit in memory | It [waits](../../docs/resource-limits.md#work-that-waits). The node serves the epochs that it has replayed. |
| The disk is full | The node keeps serving the epochs that it has, and repeats the write every 250 ms. |
| A WAL sync fails, or a write for another cause | The node stops with the path and the cause. Restart it once the disk works. |
| A checkpoint write fails | The node keeps serving, logs the error and retries every 10 s. |
| Slow disk | The replica falls behind, with bounded memory. The other replicas close epochs. |
| Its sequencer is down or silent for 400 ms | The node moves to the next one, and returns when the first has recovered. It moves sooner if reads ask for epochs that it has not received. A delivery whose bytes keep arriving has no time limit, and neither has a copy. |
| All sequencers that it knew have been replaced | It also tries those of its configuration file, and after 2 s of silence asks the gateways. |
| Its hash chain contradicts the log, or its digest differs from that of a majority of the replicas | The node writes `diverged` and stops. Keep a copy of the directory for diagnosis, remove it, and start the node to rebuild it. |

Limits:

- Corruption of the WAL's last frame looks like a power loss. It is repaired the same way, without a
  log message.
- Each copy has its own replicated indexes until it has caught up, so the spare memory limits how many
  partitions a node copies at once.
- A copy is taken at the horizon. If the log after it outgrows the sequencers' budget,
  the next copy is taken at the closed epoch, and older epochs are then served only by its peers.
  The node buffers the partition's log in a temporary file during that copy, or in memory if the disk has
  less than twice its reserve beside the next checkpoints. If the log fits in neither,
  it logs `dropping N bytes of log`, and the copy repeats until ingestion slows down.
- A replica that is moved to another node stays for one retention period, to serve older epochs.
  It is deleted only after it has caught up with the log, or the log has been trimmed past it.

## Scrubbing

Running storage nodes and sequencers reread their logs, checkpoints and snapshots from the disk, in steps of one log segment or 4 MiB, 250 ms apart. A step reads 1 MiB every 15 ms.
The pause between passes is 1 s per step less those 15 ms intervals, and at least 30 s. A node that finds a damaged or missing file logs an error,
counts it in `storage_corrupt_files_total` or `sequencer_corrupt_files_total`, and writes checkpoints or a snapshot from memory.
A damaged log segment leaves the disk once the horizon has passed it, normally after `retention_ms`.

## Deleted data

A deleted, overwritten or expired value leaves the files of every running storage node and sequencer
within `erasure_delay_ms`, 24 hours by default, also on an idle cluster. At least every third of that time,
and at start-up, a node removes its spare log segments and excludes the others from reuse. A storage
node replaces a checkpoint at the latest when it is a third of that time older than the horizon.

- A sequencer refuses to start if `retention_ms` exceeds a quarter of `erasure_delay_ms`.
- The bound requires that epochs close, and that the disk has room for a checkpoint. A round of checkpoints must be written in about a twentieth of the delay.
- `init`, `config generate` and `--set` refuse a delay below 10 s. A node whose configuration already has one starts with a warning, and the bound is then 10 s.
- The values of a [dropped time property](../../docs/schema.md#changes) stay while their node has no spare memory.
- A replica that [waits for memory](../../docs/resource-limits.md#work-that-waits) keeps its files until it has caught up or its node is drained, because they may become the last copy. `problems` in the status names the node.
- If a partition moves away during its copy, the node keeps its files until that attempt ends. Without memory, an attempt takes about 10 s for each peer.
- A storage node without replicas empties its WAL at once.
- A stopped node keeps its files. Backups, and the Kafka messages that releases up to 0.2.1 quarantined, are not covered.
- Files are unlinked, not overwritten. Use disk encryption to protect freed blocks.

## Caches of repeated reads

| Structure | Built for | Serves |
| --- | --- | --- |
| Partial aggregates | A repeated aggregate over several thousand edges of a list, until it is unread for `retention_ms` or for about 100,000 changes. At most 64 per list, and about half of the replica's graph memory. A memory shortage discards them, and the sliding windows. | Any deterministic filter and expression of the edge |
| Sliding window | A repeated distinct count on a list of 4,096 edges or more, until it is unread for `retention_ms`. 21 to 43 bytes per distinct value; at most 32 per list, and about half of the replica's graph memory (`replica_sliding_window_bytes`). | Distinct neighbours or values, also under a filter of the edge |

From 16,384 edges, the other replicas repeat a few of the reads in the background, so their partial aggregates and sliding windows are ready for a failover.

| Operation | Cost |
| --- | --- |
| An aggregate that has partial aggregates | Two scans, then O(log degree + updates of the list since the last read), at an epoch up to 2 s old |
| Distinct neighbours since a time, with an index of repeats | Usually O(log degree + updates of the list since the epoch), at an epoch up to 5 s old |
| Any other distinct count of one list | Two scans, then O(updates of the list and edges that crossed a bound since the last read) |
| The greatest or least values of another property | At most one block per match |
| Any other edge filter; the edges between two nodes, for a type with `id` and without a neighbour index | A scan of the list |
| Index equality or range | O(log nodes + matches); a string range uses its first 8 bytes |
