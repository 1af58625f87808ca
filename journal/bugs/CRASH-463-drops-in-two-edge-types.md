# CRASH-463: a command of 0.3.0 was refused after drops in two edge types

**Found by** a model tester of `import`, in unreleased code.

**Symptom.** Both edge types of one command lost the property of a key column. The refusal asked for a command of 0.3.0, and refused that too.

**Cause.** The search for the schema of 0.3.0 undid the changes of one edge type at a time, but a fingerprint covers all files.

**Fix.** Each reading keeps its blocks' hashes, and the fingerprints of the combinations are computed from those.

**Rejected.** Reading the files for each combination is exponential in the number of types.

**Cost.** No further read. Each reading is combined with at most 16,384 states of the other types; beyond that, the refusal remains.

**Test.** `test_command_of_release_030_outlives_drops_in_two_types` in `tests/cluster/imports/test_import_identity.py`.
