# CRASH-6: deletes left no room for a checkpoint or a snapshot

**Found by** a model tester of the core.

## How it showed

On small disks, upserts were throttled, and the producer sent deletes as the manual advised. They
were admitted until 1 to 3 MiB were free. No checkpoint or snapshot fitted any more, so no log was
ever released and all ingestion stopped for good.

## Cause

Deletes could use the space that was reserved for a checkpoint. That reserve covered only the
largest partition, although a round must write the growth of all partitions, each with the
replicated indexes, before it releases any of the WAL. Sequencers reserved nothing for their
snapshot, and its incomplete file kept the last free bytes.

## Fix

- No batch may use the space of a whole round of checkpoints, or of the next snapshot. A node delete
  is charged for each replica's slice in the WAL.
- The throttle protects only a majority. So a replica stops following the log before it would use
  that space, unless the epoch cannot close without it, and goes on after its checkpoints.
- A sequencer removes an incomplete snapshot, and logs the failure.
- A minority of sequencers on smaller disks filled them with the epochs of `retention_ms`, and never
  followed the log again. While a majority has space, a sequencer now releases those epochs at half
  of its disk reserve.

- On a disk that 0.2.0 had filled, 3 MiB were free beside 253 MiB of WAL, and the checkpoints of the
  horizon needed 18 MiB. A restart on a nearly full disk now writes checkpoints after the first
  segments of its replay, and trims the WAL, which makes room for the next larger ones. With that, a
  restart alone recovered the script's cluster, with all its edges.

Still open: the first of those checkpoints, or a sequencer's snapshot, may not fit either. The node
cannot free space then without deleting its only durable copy of acknowledged events. Emptying one
storage node at a time recovered the script's cluster on the same disks. That uses up the tolerated
disk loss, so it is left to the operator. `tests/known_bugs/test_storage.py` has this case.

## Tests

In `src/storage/resource_limits_test.cc`: `DeletesLeaveRoomForTheCheckpointsOfReplicas`,
`DeletesLeaveRoomForTheSnapshotsOfSequencers` and `MinorityWithSmallDiskKeepsRoomForItsCheckpoints`.
`SequencerWithSmallDiskKeepsFollowingTheLog` and `RestartReleasesAWalThatLeavesNoRoomForACheckpoint`
cover the last two parts. Each fails without its part of the fix.

## Cost

Upserts stop earlier on a small disk, because a checkpoint is estimated by the size of the graph in
memory. No format changes.
