# LOSS-29: two old sequencer disks, or the override, replaced acknowledged epochs

**Found in** the project's records, by reading; reproduced in the simulator. With two of five disks empty and two behind, or with
`trust-sequencer` on an old disk, a leader without the acknowledged epochs was elected, although a member that was down had them.

**Cause.** The storage nodes' positions prove what is committed, and elections ignored them.

**Fix.** `CampaignGuard` keeps a member from winning a pre-vote while two storage servers (one, with one replica) subscribe after
an epoch that its log lacks. For 600 ms per voter after its start, a member needs all votes, so that the subscriptions can arrive.
400 ms per voter was too short: the test's storage servers need 500 ms to move on.

**Tests.** `CampaignGuardTest` in `src/sequencer/quorum_recovery_test.cc`; both fail without the guard.

**Second fix: proof instead of a timeout.** That guard did not act if the storage nodes were down, if only one was ahead, or if all voters answered before
any subscription arrived. Now, unless every majority contains an active voter of the pre-vote, a member leads only after half of each partition's
replicas have subscribed at an epoch that its log has. Every closed epoch is on one of them. An empty replica counts only if all replicas have subscribed and none
is ahead. `TwoEmptyDisksWaitWhileTheStorageServersAreDown` and the three cases of `OldLogTest` failed before.
This rule was wrong after a move of replicas; see CRASH-55 and LOSS-52.

**Cost.** A restart without all voters waits up to 1.8 s with three members and 3 s with five. After a reboot of most sequencers there is no leader until
half of every partition's replicas have replayed their WALs. With a partition lost for good, that takes empty nodes in its place, or `trust-sequencer`.

**Third fix: scrubbing.** Files were verified only when read, so damage accumulated on several disks until a restart. `FileScrubber` now rereads the WAL, the snapshot and the
checkpoints of every running node from the disk. It retires damaged segments, and the node writes a snapshot or checkpoints from memory as soon as they would
release the file. `OnlyMemberReplacesADamagedFile` and `RepairsFilesOfOnlyReplicaWhileRunning` fail without it: the only copy refuses to start.
It reads one segment or 4 MiB every 250 ms, for at most a fifth of the time.

**Fourth fix: a backup from the replicas.** If no sequencer had the epochs, the only remedy was an old backup. `backup recover` now replays the
stopped nodes' checkpoints and WALs, one partition at a time, and writes an ordinary backup (`src/tools/recovery`). No node runs this code.

- The newest epoch that every partition has on disk is the wrong cut. A replica closes an epoch without changes for it up to 4 s before it writes it,
  so that cut loses acknowledged events of the other partitions. The cut is before the first epoch that provably changes a partition that lacks it: slicing the other
  partitions' records, or a surviving log entry, again shows that. No edge is then half present.
- A position that is ahead of the graph would lose events. A sequencer's entry therefore counts only if it is closed or its chain hash is in a replica's WAL,
  and if every partition has its changes.
- The command refuses two clusters, two histories, a missing majority of a partition, and a partition that lacks a closed epoch.

LOSS-56 to LOSS-59 are defects of its first version.

**Tests.** `tests/cluster/backup/test_backup_recovery.py`. Twelve further runs killed all nodes in random order under four producers, with
split hubs and checkpoints; each recovered graph had every acknowledged event.

**Cost.** None for a running cluster. The manifest has a further optional field.

**Fifth fix: positions in the WAL.** The recovery had only the positions of the surviving sequencer, and no existing file could supply more. Slices have neither stream nor `seq`,
and a noop leaves no trace. The chain hash covers the positions, but cannot be inverted: the order of the records across partitions is lost.
Refusing every event that equals a record of the WAL would also refuse a producer that legitimately repeats a value.

So from cluster version 3 on, the sequencer adds a position slice to each epoch with events (`src/format/position_slice.h`). It has the `seq` and hash of each producer's last event,
and the set of changed partitions. The recovery raises each stream to its last event up to the cut. A replay is then skipped or refused, and never applied.

- Without the set of partitions, a position could be ahead of the graph: a node's upsert leaves no trace in the other partitions. With it the cut is exact, and no request is partly present.
- Every storage server gets the slice, also one that the epoch does not change. Otherwise an epoch whose only partition lacks it would be invisible.
- Without the hash, a stream named `orders/0` would be restored as a Kafka source's, and different events under old `seq` numbers would be acknowledged.
- Recovering the streams of `import` made a repeated import rely on records of which a WAL may have only some. They stay as of the sequencer's state.

**Tests.** `test_repeated_events_are_not_applied_again` and `test_position_is_not_ahead_of_a_partition` in `tests/cluster/backup/test_backup_recovery.py` failed before.

**Cost.** Each storage server receives and logs about 10 bytes plus the name for each stream of an epoch, and about a bit for each partition. It makes no further syncs.
The sequencer reads each entry's record lengths once more. The effect on throughput was not measured.

**Still open** (`tests/known_bugs/test_recovered_positions.py`). The cluster does not continue by itself, and two kinds of writer keep the surviving sequencer's position:

- A Kafka source. Its offset is valid only with its metadata: an offset without the quarantine would silently drop the quarantined messages, and one without its anchor could not be checked against the topic.
- A producer whose last event precedes every surviving WAL, or cluster version 3. `--position` takes its own record instead.

Both need the sequencers' whole state in the replicas' checkpoints, and every metadata change in their WALs, including secrets and quarantined messages. That was not built.
Such writers send events again that the graph has. Every event assigns constants, so the result equals one application at
the later time, but that overwrites other streams' later writes to the same elements. With `trust-sequencer` on an old disk, only the first guard applies.

**Closed** by [the rule for recoveries](../design/recovery-rule.md): offsets are in the WALs, and a stream without a proven position accepts no events.
