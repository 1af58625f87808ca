# LOSS-3: a schema applied during a restore swapped the restored properties

**Found by** a model tester of the operator's tools. A `PUT /v1/schema` during the verification gave the properties
other ids than the backup's records use. `restore` exited with 0, and each value was under the other property.

**Cause.** The schemas were compared only when the restore began, and the restore's own `PUT` merges by name.

**Fix.** The entry that begins a restore stores a digest of the backup's schema. Until the restore completes, the
leader accepts only a change that results in exactly that schema. `restore` also compares the schemas before it
loads, which covers a restore that 0.2.0 began.

**Rejected.** Installing the schema with the first entry would leave it behind after a damaged backup, which must
change nothing.

**Test.** `test_schema_cannot_change_during_a_restore` in `tests/cluster/backup/test_write_preconditions.py` fails with
0.2.0.

**Cost.** One metadata key, which 0.2.0 ignores.
