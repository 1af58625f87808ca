# CRASH-76: the checkpoints of storage nodes that share a file system do not fit together

**Found by** the model that fixed CRASH-73, with a variant of the tester's script. Three storage nodes shared 512 MiB and
were loaded until the throttle stopped upserts. Their checkpoints filled the disk, and deletes were refused, also after a restart.

**Cause.** Each node subtracts only its own round of checkpoints from the free space, so all of them reserve the same bytes.
A replicated index makes that round much larger than the WAL that it releases.

**Fix.** Each node reports its file system and its claim, and reserves those of its neighbors ([design](../design/capacity.md#one-disk-budget)).
Reserving for all replicas of a host would have multiplied the reserve of nodes with their own disks.

**Tests.** `SharedDiskTest`, and `tests/cluster/memory/test_shared_disk.py`, which fails without the fix.
