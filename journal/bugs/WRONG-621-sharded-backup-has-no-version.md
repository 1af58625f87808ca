# WRONG-621: 0.3.0 still restored some backups of cluster version 5

**Partly fixed.** Found by a model tester of the fix of [WRONG-541](WRONG-541-release-misreads-a-backup.md).

**Symptom.** 0.3.0 restored a sharded backup of version 5, and applied the retry of a checkout again. It does the same with a backup that its own `backup` command takes of such a cluster.

**Cause.** A sharded backup has a `snapshot` instead of a manifest, and that always had the format version 1.

**Fix.** It has the version 2 if its contents need cluster version 5.

**Open.** In the second case both commands are released. Only the server could refuse the old `backup`, which would stop the scheduled backups of every user who has not yet upgraded the command, although this release restores them correctly.

**Tests.** `test_release_refuses_a_backup_that_it_would_misread` with shards fails without the fix. `test_release_refuses_its_own_backup_of_a_newer_cluster` is the expected failure.
