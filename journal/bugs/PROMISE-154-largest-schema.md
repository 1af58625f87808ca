# PROMISE-154: the largest accepted schema could not be backed up

**Found by** a model tester of the operator's tools.

**Cause.** The stored form adds default fields, but its size was checked only for a schema with rules or drops. The tools parsed it under the limit of a request.

**Fix.** The leader checks the stored form of every change that enlarges the schema. Stored forms are parsed under a limit of 4 MiB, so a schema that 0.3.0 accepted is backed up, and is restored from cluster version 5 on.

**Cost.** A request just below 1 MiB whose stored form exceeds it is now refused. An export of such an older schema cannot be imported into an empty cluster, since that sends it as a request.

**Tests.** `test_largest_schema_is_restored` in `tests/cluster/backup/test_restored_contents.py`, and `StoredSchemaSizeTest`.
