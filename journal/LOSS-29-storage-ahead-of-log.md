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

**Still open.** If no sequencer has the epochs, the cluster stops, with the replicas' files unchanged, and needs a backup. Rebuilding the log from the replicas was
designed and not built. They hold slices, but neither stream positions, nor event hashes, nor metadata such as sources. A log without these would apply
replayed events twice and out of order, and refuse producers that continue. The replicas would have to store every entry's remainder and the
sequencers' snapshot, in a new WAL and checkpoint format, and partitions that are ahead of others would have to be truncated.
With `trust-sequencer` on an old disk, only the first guard applies.
