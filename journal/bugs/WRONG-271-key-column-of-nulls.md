# WRONG-271: a key column of nulls became text after the upgrade

**Found by** a model tester of `import`, in the unreleased fix of [WRONG-119](WRONG-119-key-type-of-the-last-release.md).

**Symptom.** 0.3.0 loaded a `float` key column that had only `NULL`. With no schema change, the next overlapping file stored those rows twice, and `\N` was refused. Later, `2.5` and `2.50` were two edges.

**Cause.** No edge had the property, so it was taken as added, and the column was recorded as text. That search also read every edge: 0.87 s for a million in one partition.
At that rate, it exceeds its timeout of 60 s above about 70 million edges in a partition, which fails the import; that size was not run.

**Fix.** A column without a value in the files keeps its property's type. For any other, [a stored row](WRONG-119-key-type-of-the-last-release.md#looking-up-the-rows) decides. Without one, the import is refused if no edge has the property:
0.3.0 then loaded either nulls of that property, or text before it was added. The error names the option for each case.

**Options.** The first fix refused only files with both values and nulls, and took a column with a value in every row as text. That was a guess: a later row with `NULL` was stored twice.

**Cost.** One count per key cell. One refusal if the first import after the upgrade has no row of 0.3.0, and a key column's first value arrives with it or its property was added since.

**Test.** `test_key_column_of_nulls_keeps_the_type_of_its_property`, `test_first_value_of_a_key_property_needs_a_key_type` and `test_stored_null_shows_the_type_of_its_key_column` in `tests/cluster/imports/test_import_records.py`.
