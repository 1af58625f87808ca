# PROMISE-15: `backup verify` and `restore` failed on about 1,020 partitions

**Found by** a model tester of the operator's tools, at the usual soft limit of 1,024 descriptors.

**Cause.** Both read one file of each partition at once, and only `node` raised the limit.

**Fix.** They raise the soft limit to the hard one, which must exceed the number of partitions.

**Test.** `test_verify_opens_more_files_than_the_soft_limit` in `tests/cluster/backup/test_backup_faults.py` fails with 0.2.0.

**Cost.** None.
