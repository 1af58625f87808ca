# Backup and restore

## Problem

A backup must be one closed epoch, taken online, possibly for longer than the 60 s that an epoch is
retained. It must restore into another partition count.

## What to copy

| Option | Verdict |
| --- | --- |
| Checkpoint files | Each replica has its own epoch, so the WALs would be needed too. |
| A checkpoint stream at one epoch, as for a recovering replica | Fast and already written. But it holds both halves of every edge and every replicated value, ties old backups to the in-memory layout, and cannot move to another replica halfway. |
| Cypher scans with `at_epoch` | No paging, so a result limit ends them; and the epoch expires. |
| **A logical export in pages** | Chosen. Each edge appears once, in the record format of the log. |

A page is an ordinary low-priority sub-request whose cursor is valid on every replica. So the backup
inherits slicing, deadlines, retries and failover from queries, and gateways and storage nodes hold no
state for it except a lease. The lease goes to all replicas. Leasing one would save two thirds of the
extra version memory, but the loss of that node would end the backup.

An edge knows only the hash of a remote endpoint's string id. Resolving it during the backup would
cost a remote read per edge. The restore instead joins edges with the backup's nodes in a hash table.
That table is the restore's only large allocation; at 256 million string ids it would need about
18 GB (projected, not measured).

## How to load

(Since replaced by binary records; see [restore-state.md](restore-state.md).)
Restore sends JSON events to a stream, as `import` does. A binary route would save the parsing, but
would be a second way into the log that must be validated as strictly as the first. With a stream,
throttling, exactly-once and resuming come for free, and hubs are split again for the new partition
count. Stream positions are raised last, so that a producer that starts early gets `SEQUENCE_GAP`
instead of having its newer values overwritten.

## Epoch numbers

The first idea was the backup's epoch plus a large constant. That fails when one backup is restored
twice: the second cluster repeats the numbers of the first, which clients have seen. The current time
in microseconds is above every number that any earlier cluster can have reached, at no more than
1,000 epochs per second, and stays below 2^53. The constant remains as a floor against a wrong clock.

## What the independent check found

- The first version restored only positions. A producer that had been reset then got 200 for different
  events, which were dropped. I had documented this as a limit, but it breaks a promise. The hashes live
  in the sequencers and only for the newest epoch, so the order is now reversed: the backup takes the
  streams' states and the schema from the leader's newest epoch, waits until it closes, and exports that
  epoch. The hashes cover encoded records, so the restore also refuses a cluster with another schema.
- The restore's own stream appeared in `positions`. Deleting it at the end was rejected: a delayed
  duplicate of its first request would then be accepted again and overwrite newer values. It is kept,
  under a reserved prefix that positions and the status omit.

## Kafka sources

The first version saved a source's offsets and not its definition, which may hold passwords. An operator
who had lost the old cluster had to remember it, and repeating an original `"start": "latest"` silently
skipped every message since the backup.

| Option | Verdict |
| --- | --- |
| Save the definition with its secrets, and start it on restore | Backups are not encrypted, and the API never returns a secret. A trial restore would also start to read the production topic. |
| **Save it redacted, and print it on restore** | Chosen. A `PUT` refuses the placeholder. |

The sources are read before the backup's epoch is chosen, and their next offsets become `start`. Those
are at most the offsets at that epoch, and a source continues at the larger of the two. `"earliest"`
alone would be wrong for a partition with no message since a `"latest"` start: it has no saved offset.

## Measurements

| Graph, one replica, busy 32-core machine | Size | Backup | Verify | Restore | First load |
| --- | --- | --- | --- | --- | --- |
| Scale 0.1, 8 to 5 partitions (load average 48) | 253 MiB | 1.5 s | 0.3 s | 6.0 s | 4.8 s |
| Scale 1, 60 to 24 partitions (above 110) | 2,556 MiB | 16 s | 30 s | 142 s | 176 s |

Single runs. The count and sum of all payments were equal before and after. The effect on queries is in
[read-scheduling.md](read-scheduling.md).

## Backup time under load

Beside checkout, a backup took four times as long as on the idle cluster (5.4 s against 1.4 s at scale 0.1),
because a node that serves short reads exports in a fifth of its time. With four partitions at once, that
is 0.8 cores of the whole cluster. Its first second also had a p99 of 24 ms, and I suspected the client:
it is not pinned, and every core but three has a polling event loop.

One run of `scripts/bench-interference --scale 0.1 --partitions 60`, 180 processes at peak load, with
the variants as alternating phases. p99 is the median of the one-second values.

| Client | Threads | Backup, s | p99, ms | Worst second, ms |
| --- | --- | --- | --- | --- |
| None | | | 1.6, 1.3, 1.5 | 1.7 |
| On any core | 4 | 4.1, 4.4 | 1.9, 2.5 | 2.6 |
| On the sequencers' cores | 4 | 5.1, 4.5 | 3.1, 2.2 | 4.7 |
| `SCHED_IDLE` | 4 | 4.3, 4.9 | 2.0, 2.5 | 3.1 |
| On the sequencers' cores | 12 | 1.7, 1.6 | 2.9, 2.6 | 2.9 |
| `SCHED_IDLE` | 12 | 1.8 | 3.4 | 3.6 |

The guess was wrong: the client's placement changes nothing, and the 24 ms did not recur in nine
backups, so its cause is unknown. Twelve threads are 2.6 times as fast for about 0.6 ms more p99, and
each node's share stays limited. They are now the default, which also shortens the lease.

## Restore and recovery at cluster version 4

The graph is a [bulk load](../../docs/import.md#bulk-load), whose stream is named `epochgraph-restore-HASH`. That prefix is reserved,
and positions, the status's streams and backups omit it. Suppressed ids follow through the log. The size limits of events do
not apply. Edges whose TTL has passed since the backup are absent.

Below [cluster version](../../docs/formats.md) 4, the graph goes through the log, and such a restore also resumes there after an upgrade.
It cannot be divided, or aborted once it has loaded data. It refuses a cluster with another schema, even one that differs only
in the order of its declarations, and a backup that uses a feature of version 4.

Before it loads anything, `restore` raises the epoch number to the current time in microseconds plus 2^44, so a
later restore has higher epochs. If that time contradicts the backup, it goes at least 2^40 above the backup's
epoch. No epoch with data repeats a number of the old cluster or of another restore.

The command opens the directories as a node's start does, so it needs write access. It needs the memory of one partition, and
skips corrupt files with a warning. It takes each partition from its newest replica, up to the first epoch whose changes
a partition is known to lack. A request that was not acknowledged is absent or whole. Before [cluster version](../../docs/formats.md) 3 it may be partly present until it is sent again.

| Refusal | Remedy |
| --- | --- |
| A replica is missing, lacks an intact WAL, or lacks the checkpoint of a committed bulk load | Add its directory, or pass `--missing NODE`. The backup is then complete unless another disk is old. It is marked as possibly incomplete, which `verify` and `restore` print. |
| That holds for a majority of a partition's replicas, a partition lacks a closed epoch or ends before the retention period, or no file has the completion of a restore | Add the missing directories. `--allow-loss` continues without them and marks the backup; acknowledged events may then be missing. |
| A partition has no replica, or ends before another's checkpoint | Add the missing directories, or use an older backup. |
| The directories are of two clusters or two histories | Pass those of one. |
| No later directory has the last epoch of a directory | An old disk then looks like one of another cluster, or of a copy of this one that ran on. Omit those. If all are disks of the failed cluster, pass `--assume-one-history`. |
| A storage node has the file `diverged` | Omit it. If it stopped because a sequencer with an old disk led, it has the acknowledged events: remove the file. |

Only newer files reveal that a replica is old. If a majority of a partition's replicas is on old disks, acknowledged events can be missing
without a refusal; compare the printed epoch time with that of the failure. With a `retention_ms` below
4 s, the command may refuse intact directories of nodes that stopped together with the sequencers.

The streams, the sources, the epochs lost in earlier restores, and whether a restore was incomplete come from the newest committed state in the
sequencers' directories, or are empty. The replicas' WALs, which reach back at least `retention_ms`, add the later changes:

| [Cluster version](../../docs/formats.md) | A WAL has, for each epoch |
| --- | --- |
| 3 | The `seq` and hash of each producer's last event |
| 4 | Also each stream's sum, the positions of bulk loads, and Kafka offsets with their anchors and topics |

A position is proven if the WALs have every epoch after it, so all are if the WALs reach back to the sequencers' state. Only trailing
`noop` events and messages without events may be missing.

| Writer | How it continues |
| --- | --- |
| A producer whose position is in a WAL | After that position. The last event and the whole prefix can be [compared](../../docs/http-api.md#replays); any other replay gets `SEQUENCE_CONFLICT` with the position. |
| A producer with a higher `--position` | After that `seq`. Only the first event can be compared, so `ingest` needs `--resume`. |
| A Kafka source | At its offsets, once it is resumed. Repeat the changes of its definition since the sequencers' state. |
| A Kafka source that the command does not list | Create it again under its name; it continues at the recovered offsets. The cluster cannot tell a source without them from a new one, so it refuses a first `"latest"` on a topic with messages, and so do clusters restored from its backups. The error has the end offsets, which a new source can pass in `start`. |
| `import` | As before if all positions are proven. Otherwise after `--positions-complete`, and with `--force`, because the added stream `recovered-epoch-N` stands for the unknown writers. For the same reason, `--id-from` needs [`--new-rows`](../../docs/import.md#edge-ids). |

| File | Contents |
| --- | --- |
| `manifest` | Epoch, timestamp, schema, streams with the hashes of their events, sources and their metadata, epochs lost in earlier restores, the streams' epoch after a recovery, and each file's entry count and hash |
| `partition-N.nodes`, `partition-N.edges` | LZ4-compressed pages of records, as in `src/model/export_format.h` |
| `snapshot`, `shard-I` | Replace `manifest` in a backup by several processes: the manifest without its files, and each shard's files |
| `backup.lock` | Empty. Shards leave it behind, and a restore ignores it. |

All are [chunk files](stored-formats.md#containers) with a format version. They are not encrypted. A manifest has the oldest version
that holds the backup's contents, so the commands of an older release refuse only what they cannot restore.

| Route | Effect |
| --- | --- |
| `POST /v1/backup/lease` with `{"lease_id", "epoch", "partitions"}` | Keeps the epoch readable in those partitions for 30 s |
| `POST /v1/backup/export?epoch=T&partition=P` | Returns one binary page and the cursor of the next |
| `POST /v1/backup/streams` | Returns one binary page of the streams' states, from the leader's newest epoch |
| `GET`, `PUT`, `DELETE /v1/restore` | Reads the state of the restore, begins one, or cancels one that has loaded nothing. A `DELETE` with the body `STREAM/FIRST_EPOCH` cancels one run, and one without a body cancels all. |
| `/v1/restore/load` | The routes of a [bulk load](../../docs/http-api.md), for the restore's stream |
| `POST /v1/restore/records` | Loads suppressed ids, or upserts below cluster version 4 |
| `POST /v1/restore/positions` | Raises the epoch number and installs streams' states |
| `POST /v1/restore/sources` | Installs the metadata of Kafka sources |
| `POST /v1/restore/completion` | Creates the sources, then makes the cluster readable |
