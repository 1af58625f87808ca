# WRONG-116: a key column's recorded type was lost

**Found by** a model tester of the fixes of `import`. After a schema change, `--new-ids` for other rows or a file with another header doubled an edge.

**Cause.** `--new-ids` replaced the type for all files, and the record was found by the header alone.

**Fix.** `--new-ids` keeps the types unless the files are invalid under them. A record is written and found under the header and under the property's name.

**Cost.** One more stream for a renamed key column.

**Test.** `test_key_type_outlives_new_ids_and_a_renamed_column` in `tests/cluster/imports/test_import_records.py`.
