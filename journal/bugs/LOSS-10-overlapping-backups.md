# LOSS-10: two backups into one directory left a corrupt one

**Found by** a model tester of the operator's tools. In 16 of 20 overlapping runs, one command exited with 0 and
`backup verify` failed.

**Cause.** The second command removed the first one's files as unfinished, and both used the same temporary names.

**Fix.** `BackupDirectory` locks `backup.lock` from before the cleanup until the manifest is written. The lock ends
with its process, so a killed backup can be repeated.

**Test.** `test_second_backup_into_one_directory_is_refused` in `tests/cluster/backup/test_backup_faults.py` fails with
0.2.0.

**Cost.** None.
