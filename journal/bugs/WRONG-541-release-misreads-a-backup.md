# WRONG-541: 0.3.0 restored a backup of cluster version 5, and misread it

**Found by** a model tester of the upgrade steps. No release wrote such a backup.

**Symptom.** The restore exited with 0. The retry of a checkout that the backup contained was then applied again, and a source with exact ids stored `4711.0` beside `4711`.

**Cause.** Version 5 added ranges to `backup-request-time`, and the sources' value rules, but the manifest kept its format version 3. 0.3.0 skips both.

**Fix.** A manifest with either has the version 4, which the command of 0.3.0 refuses. The new command refuses to restore it into a cluster below version 5.

A sharded backup has no manifest, and [got its version later](WRONG-621-sharded-backup-has-no-version.md).

**Cost.** Such a backup is no way back to 0.3.0.

**Test.** `test_release_refuses_a_backup_that_it_would_misread` in `tests/upgrade` fails without the fix.
