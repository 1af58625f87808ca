# CRASH-272: a drop before all imports of 0.3.0 refused the next import

**Found by** a model tester of `import`, in the unreleased fix of [WRONG-119](WRONG-119-key-type-of-the-last-release.md).

**Symptom.** A key column's property was dropped, and 0.3.0 then imported the column as text. After the upgrade, the same command with a new file was refused.

**Cause.** Every dropped property counted as one that 0.3.0 may have hashed.

**Fix.** A run's name has the schema's count of destructive changes. A drop counts only if a run without records has another count than the schema.

**Cost.** None. Any later destructive change brings the refusal back, since the count does not show which property it dropped.

**Test.** `test_key_property_that_was_dropped_before_release_030_ran` in `tests/cluster/imports/test_import_records.py`.
