# WRONG-462: a property that `--column` names changed the ids of `--id-from`

**Found by** a model tester of `import`. Release 0.3.0 has it too.

**Symptom.** After `--column time=at` or `--column '#4=at'` began to load a key column, an overlapping file stored its rows twice.

**Cause.** Key columns are hashed in the order of their properties' names, or else of their headers, and only their types were recorded. A column without a header was recorded
under its position while it was skipped, and under its property's name otherwise.

**Fix.** A `layout` record keeps each key's columns in order, for each edge type and pair of labels. A later file is paired with it by properties, then by headers or positions.
If all columns pair, the file takes that order, and a column without a type record takes that of its entry.

**Rejected.** Sorting by header changes the ids of 0.3.0. A type record for each position breaks files without a header whose columns have two orders.

**Cost.** One more stream for each key column, naming and pair of labels. A file that needs another order is validated once more.
If only 0.3.0 has imported the type, the order is unknown, and another `--column` for a key column remains part of [R13](R13-key-of-two-shards.md#open).

**Tests.** `test_renamed_key_column_keeps_its_ids` and `test_headerless_key_columns_may_swap_positions` in `tests/cluster/imports/test_import_identity.py`.
