# WRONG-580: the repeat of an older command of 0.3.0 changed the ids of a newer one

**Found by** a model, while it fixed [WRONG-563](WRONG-563-key-column-with-two-types.md). No release has it.

**Symptom.** 0.3.0 imported before and after a key column gained its property. Both commands were repeated in that order after the upgrade, and the second stored its rows twice.

**Cause.** The first repeat recorded the type text, which then applied to every file.

**Fix.** Files that give a run of 0.3.0 under the current schema ignore the recorded types, and do not add theirs to the record.

**Open.** In the other order, the older command stores its rows twice, as it does in 0.3.0. Finding its run would validate every command's files under each earlier schema.

**Test.** `step_key_column_with_two_types` in `tests/upgrade/test_import_steps.py`.
