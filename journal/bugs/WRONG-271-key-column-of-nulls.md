# WRONG-271: a key column of nulls became text after the upgrade

**Found by** a model tester of `import`, in the unreleased fix of [WRONG-119](WRONG-119-key-type-of-the-last-release.md).

**Symptom.** 0.3.0 loaded a `float` key column that had only `NULL`. With no schema change, the next overlapping file stored those rows twice, and `\N` was refused. Later, `2.5` and `2.50` were two edges.

**Cause.** No edge had the property, so it was taken as added, and the column was recorded as text. That search also read every edge: 0.87 s for a million in one partition.
At that rate, it exceeds its timeout of 60 s above about 70 million edges in a partition, which fails the import; that size was not run.

**Fix.** A column without a value in the files keeps its property's type, and needs no query. One with both values and nulls is refused if no edge has the property, since 0.3.0 may have stored those nulls in either type.

**Options.** Refusing every column whose property no edge has is never wrong, but stops an unchanged daily import at the upgrade. Looking up the rows under both ids decides nothing for a file without an overlap.

**Cost.** One count per key cell. One refusal if a column's first value arrives with the first import after the upgrade, or if an added property's column has nulls. A property that was added is not noticed if the files have only nulls for it.

**Open.** If 0.3.0 loaded only nulls and the first import after it has a value in every row, the column still becomes text. The cluster and the files equal those of an added property, whose rows would otherwise be stored twice.
`test_key_of_nulls_outlives_a_file_without_nulls` in `tests/known_bugs/test_import_inputs.py` shows it.

**Test.** `test_key_column_of_nulls_keeps_the_type_of_its_property` and `test_first_value_among_nulls_needs_a_key_type` in `tests/cluster/imports/test_import_records.py`.
