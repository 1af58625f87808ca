# CRASH-76 (open): the checkpoints of storage nodes that share a file system do not fit together

**Found by** the model that fixed CRASH-73, with a variant of the tester's script. Three storage nodes shared 512 MiB and
were loaded until the throttle stopped upserts. Their checkpoints filled the disk, and deletes were refused, also after a restart.

**Cause.** Each node subtracts only its own round of checkpoints from the free space, so all of them reserve the same bytes.
A replicated index makes that round much larger than the WAL that it releases.

**Why it is open.** No fix was built. The topology says which nodes share a host, but not which share a file system.
Reserving for all replicas of the host would multiply the reserve of nodes with their own disks, and could refuse
their deletes after an upgrade. A fix needs the file system's identity in the reports.

**Workaround.** Give each storage node its own file system, or enlarge the volume.

**Test.** `test_checkpoints_of_nodes_that_share_a_disk_fit` in `tests/known_bugs/test_storage.py` is a strict expected failure.
