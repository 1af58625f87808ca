# LOSS-38: one large source made a backup unrestorable

**Found by.** A model tester of the operator's tools.

**Symptom.** `backup` succeeded, and `restore` refused a definition of 262,178 bytes.

**Cause.** The backup adds ids and defaults to a definition, and the restore applied the limit of a `PUT` to
the result.

**Fix.** The limit of 256 KiB applies to the mapping and the property values. The JSON text may have 4 MiB.

**Test.** `test_largest_definition_is_restored`.

**Cost.** None.
