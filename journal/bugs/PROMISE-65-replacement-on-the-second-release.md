# PROMISE-65: `restore` could not replace an interrupted restore on a cluster of 0.2.0

**Found by** a model tester of the operator's tools; the fix of PROMISE-48 caused it. The command failed with "the body is not
in the binary format of this route".

**Cause.** A gateway of 0.2.0 refuses `is_unverified`, and the command omitted that field only if no restore was recorded.

**Fix.** With another restore's record, the command verifies its backup first and then sends the request without the field.
If the verification fails it sends no cancellation, which on 0.2.0 would remove the other record.

**Test.** `test_only_a_verified_backup_replaces_a_restore_on_the_second_release` in `tests/cluster/backup/test_concurrent_restores.py`,
with a proxy that refuses the field. The tester's script passes against the real 0.2.0.

**Cost.** On 0.2.0, a cluster that has data of the other restore is refused only after the verification.
