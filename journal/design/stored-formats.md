# Stored formats that can change

## Problem

The codec writes a struct's fields in order, without tags, and 0.1.0 stored its messages directly: the WAL
held `DeliveredEpoch`, and four kinds of file held `Catalog`. Adding one field to a message compiled, passed
every test on a new cluster, and made old files fail as corrupt. A node that finds corrupt files discards
them and copies a peer's, which is the worst reaction when all peers have the same files. Log entries had no
version, and the hash chain covers their bytes, so they cannot be rewritten.

## Options

| Option | Result |
| --- | --- |
| Tagged fields, such as Protocol Buffers | Still needs the old decoder for 0.1.0. An old replica would skip a new field silently and diverge, so a cluster version is needed anyway. |
| A version in each file header only | One segment holds entries of both versions after an upgrade, and a leader sends old entries to followers without their file. |
| Rewrite all files at the first start | Changes the chain hash, so replicas would take the log for a fork. |
| **A prefix on each value that no old value can start with** | Chosen. The old values start with a varint, and the writer never emits the two-byte zero `80 00`. Costs 3 bytes per entry. |

Stored structs are copies of the structs in memory. Writing out both conversions for each would have
repeated every field twice more, and a forgotten field would compile. `convert_fields` converts by position
and has a `static_assert` on the field count. Golden bytes catch what it cannot: reordered fields and
renumbered enums. The version 1 bytes came from a program compiled against the sources of 0.1.0.

A newer version fails with `kIoError`, not `kDataLoss`, so that no recovery path discards the data.
`ByteReader` carries the distinction, because a new catalog can be nested in a WAL record of an old version.

## The cluster version

The leader polls all nodes with two messages of their own, and only while the cluster is below its build's
version. Adding the version to progress reports, peer updates and feed subscriptions would have needed three
changes and a rule for stale reports. Only the replies of one round count together, so a rolled-back node
withdraws its support within a second.

Version 2 of the stream state and of the snapshot file is written even at cluster version 1. No node of 0.1.0
can join, and gating would have dropped the sampled hashes at each restart for as long as one node is down.

### Versions 1 and 2 are only stored

Every feature of version 3 had a second path for running nodes of 0.2.0, and no test ran such a node. The handshake now
starts at version 3, so a leader needs no poll to leave version 1 or 2. It puts the raise into the next entry after its term's
first one is committed. Until the raise is committed too, it admits nothing and answers no freshness probe.

| Option | Result |
| --- | --- |
| Keep the poll | One node that is down keeps the cluster at version 2, so all the branches stay. |
| Raise it in the term's first entry | The leader does not know the catalog until the entries of earlier terms are applied. |
| Decode versions 1 and 2 as 3 | Old entries would be sliced differently than on 0.2.1, and `backup recover` would expect position slices in old WALs. |
| **Raise it in a later entry, before any request** | Chosen. It costs one commit, once. |

| Case | Behaviour |
| --- | --- |
| A node is missing at the restart | Version 3 without it, and version 4 once it returns. Its data has no log id, which a log that began before version 3 accepts. |
| Version 2, with nodes of 0.2.1 and of this build | All read version 3. A leader of 0.2.1 polls, and one of this build raises at once. Reasoned, not tested. |
| A read at an epoch of version 2 | It uses the plans of version 3. A replica of 0.2.1 that compiles another plan declines the request. Reasoned, not tested. |

Checks for the old versions remain where they concern stored data: the encoding of a term's first entries, the slices of old entries,
logs without an id or recorded nonces, and restores that an old release began. Two checks that were labelled as being for 0.2.0 were not:
the gateway's check that a cluster is empty also covers a run's key, and a cancellation of a run has no condition in any release.
A configuration file may still have `pin_threads`, because `cluster start` of 0.1.0 stored it by default on large hosts.

## Containers

Integers are little-endian, and checksums are XXH3. The sequencers and backups use the same two
containers.

**Log segment.** A 40-byte header (magic, version, random salt, first frame number, checksum), then
frames. A frame is one write and one sync: a 48-byte header (salt, frame number, first record index,
payload size, payload checksum, kind, header checksum) and length-prefixed records. Frame numbers are
consecutive across segments. An invalid frame is a torn tail if no later frame header follows it, and
corruption otherwise. The salt hides the frames of a reused file's previous use.

A sequencer that is the only voter also syncs the file `end` (magic, version, frame count, checksum) after
each frame. A log with fewer frames than that is corrupt.

A record of a storage node's WAL holds the epoch's number, timestamp and chain hash, those of its
predecessor, the partitions that it covers, their slices, the horizon, and the catalog if it changed.

**Chunk file.** A 16-byte header (magic, version, checksum), then chunks, each with its size and a
checksum that depends on its offset, then an end marker. It is written under a temporary name, synced
and renamed. The first chunk of a checkpoint names the partition, the epoch and its chain hash.

## Where the formats are defined

| Data | Definition | Version is in |
| --- | --- | --- |
| Catalog | `src/format/stored_catalog.h` | Its prefix |
| Log entry, replicated state | `src/format/sequencer_files.h` | Its prefix |
| A sequencer's `state`, `clock` and snapshot files, and log records | `src/format/sequencer_files.h` | The file header |
| A data directory's `log-id` | `src/server/log_id_file.cc` | The file header |
| The log's id, the starts of its members and the numbers of removed nodes, as metadata under `cluster/` | `src/sequencer/membership/identity_records.cc` | The key |
| A data directory's `identity` | `src/config/data_directory.cc` | Its first line: 1 or 3 |
| State of a stream, in snapshots and backups; version 3, from cluster version 3 on, adds checksums of blocks | `src/format/stored_stream_state.h` | Its prefix |
| A storage node's WAL records, `topology` and checkpoint header | `src/format/storage_files.h` | The file header |
| A backup's manifest; version 2 adds the metadata of Kafka sources, stream states of version 3, and the streams' epoch after a recovery | `src/tools/backup/backup_files.h` | The file header |
| A sequencer's `history-EPOCH`, from cluster version 3 on | `src/format/sequencer_files.h` | The file header |
| A sole sequencer's `log/end`, which older builds ignore | `src/wal/log_end_file.cc` | Its header |
| A quarantined Kafka message, as metadata; version 3, which only 0.2.1 writes, adds the offsets of all partitions and the sum of the other streams' positions and of `source/skip-count/NAME`. A skipped message has version 2, with an error code and no value. | `src/kafka/reader/quarantine.cc` | Its first byte |
| The empty metadata entry `source/lost-in-recovery`, which `backup recover` adds if the sources are older than the graph | `src/rpc/metadata/source_streams.h` | The key |
| A storage node's `copy_sources`, which older builds ignore | `src/storage/recovery/copy_source_file.cc` | Its header |
| Checkpoint items | `src/graph/checkpoint/checkpoint_format.h` | The first item |

Structs are encoded field by field, without tags. Version 1 of a value has no prefix. A later version
starts with the bytes `80 00` and its number as a varint. Log entries are never rewritten, because the
hash chain covers their bytes, so one log can hold entries of several versions.

From cluster version 3 on, the WAL record of an epoch with events has a slice with the partition id `0xfffffffe`
(`src/format/position_slice.h`, versioned by its prefix). It names the changed partitions and the `seq` and hash of each producer's last event.
Only [`backup recover`](../../docs/backup.md#recovery-from-data-directories) decodes it. It alone causes no sync.

A WAL record has the changes of replicated indexes in one slice with the partition id `0xffffffff`. A
record of 0.1.0 has no such slice, and repeats the changes in every partition's slice.

### Additions of cluster version 4

None is written below that version. A field that a message gains is a `TrailingField`, which takes no bytes while it is empty.

| Data | Addition |
| --- | --- |
| Catalog, version 4 | The bulk load (`src/format/stored_load.h`), the merging hub, `has_suppressions`, the pending gap of epoch time, the sum of confirmed gaps, the count of destructive changes, each server's site and `awaits_replicas`, and each definition's merge rule and drop |
| Log entry | The surcharge of its batches, at its end; the command `ChangeLoad`; the record tags `0xfe` and `0xff`, for the edge copies of a hub merge |
| Record | Bit `0x40` of the operation is `if_exists`. Property `0xffff` of a node delete is its suppression. Operation 5, in backups, is a suppression's deadline. |
| Slice of a partition | The record tag `0xfd`: a node delete that has the key instead of the string id (`src/model/keyed_delete.h`) |
| Checkpoint | Those deadlines, as the replicated property `0xffff`. A relative one has a bias of -2^52 (`src/model/suppression.h`). |
| Stream state, version 4 | The sum of the hashes, and the positions at which a drop changed the encoding. The samples of earlier versions are ignored. |
| Position slice, version 2 | Sums, the positions of sources and bulk loads, and the sources' anchors |
| Source definition, version 3 | `node_deletes`, `tombstones`, the listed properties and the message formats. The mapping of an earlier version is translated on each read. |
| Backup manifest, version 3 | The encoding of version 2. It marks a backup with any addition of this table. A divided backup also has the files `snapshot` and `shard-I`. |
| `storage/runs/EPOCH-PARTITION`, version 1 | A bulk load's rows, until their checkpoint exists |
| Request ids | Those of an epoch end its log entry, and all remembered ones end the snapshot (`src/format/stored_request_ids.h`). Query sets are the metadata `query-set/`, and a restore adds `backup-request-time`. Messages 6 and 7 gather statistics. |
| Partial result of `stDev` | A boolean among the values announces their count, sum and sum of squares |
| `identity` | A last line with the log's id |
| Metadata | `stream-hash-bytes`, `load/activity`, `clock/last_offset`, an offset in `clock/unconfirmed`, `source/recovery/` and `source/unlisted-skips/` |
| Messages | Types 63 and 69 (capacity), 66 to 68 (hub merges), 86 to 90 (relayed requests) and 112 to 117 (bulk loads); flag 4 of a sub-request (time offset); the usage in `ReadReply` and `ReadDeferred`; bit `0x40` of a scan cursor; a `Schema` with the prefix 4; the site of `AddServer`; the sections and offers of a transfer; server 0 as the source of a copy |

### Additions of cluster version 5

None is written below that version.

| Data | Addition |
| --- | --- |
| Log entry, version 5 | The requests whose time follows the sequencers' wall clocks (`StoredWallTimeRequests`), at its end |
| Snapshot, version 5 | The time ranges of forgotten requests, and the kind of each group of request ids |
| Metadata | The earlier commands of each subject under `command/` and `source/command/` (`src/rpc/metadata/command_history.cc`); a list of ranges in `backup-request-time` |
| Sources | The `ValueRules` of each name under `source/value-rules/` |
| Backups | The manifest version 4, or the `snapshot` version 2, if the metadata has value rules or ranges of request times |
| Messages about slow machines | `DelayProbe` and `DelayProbeReply` |
| Messages | The condition of `SubmitCommand`; `recorded_closed_epoch` in the reply to a probe; `uncommitted_epoch` in a `ReadinessAnnouncement`, a probe and its reply; `location_vote` in `MemberHeadroom`; `StatisticsDetails` |
| Messages of storage nodes | `kUnpacedCheckpointAtClosedEpoch` in a `TransferRequest`; `disk_amplification` in `NeighborClaims` |
| Messages between sequencers | `ancestry` and `measured_time` in `PeerUpdate` |
| A sequencer's restart record | `unrecorded_nonces` |
| Requests' events | A `RequestHeader` without bytes, which looks an id up (`src/rpc/request_events.h`) |
| Replicated values | Bounded relative deadlines of suppressions (`src/model/suppression.cc`) |

Three metadata keys are also written at version 4, because 0.3.0 ignores them: `source/caught-up-time/NAME`, `source/tombstone-retention/NAME`, and `clock/upgrade-time-v1` (`src/rpc/metadata/upgrade_time.h`).
