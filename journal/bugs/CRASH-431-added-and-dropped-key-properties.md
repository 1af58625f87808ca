# CRASH-431: a command of 0.3.0 was refused after an addition and a drop

**Found by** a model tester of `import`, in the unreleased fix of [WRONG-119](WRONG-119-key-type-of-the-last-release.md).

**Symptom.** One key column gained a property, and another lost its own. The refusal asked for a command of 0.3.0, and refused that too.

**Cause.** The search for the schema of 0.3.0 undid either the additions or the drops.

**Fix.** It tries their combinations.

**Cost.** Until the key types are recorded, an edge type with a dropped key property validates its files once more for each combination.

**Test.** `test_key_types_of_release_030_are_recovered[drop-and-add]` in `tests/cluster/imports/test_import_records.py`.
