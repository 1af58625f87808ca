# WRONG-325: the copy of an export stored edges of 0.3.0 twice after a key property was dropped

**Found by** a model tester of the operator's tools, as a remainder of [WRONG-119](WRONG-119-key-type-of-the-last-release.md).

**Symptom.** 0.3.0 imported edges with `--id-from at`, and the timestamp property `at` was dropped. After `export` and `import --from`, an overlapping file gave 4 edges for 3 rows. In the origin, that import is refused.

**Cause.** The refusal needs the dropped property, which the manifest's schema omits.

**Fix.** If a run without records may be older than a drop, the manifest lists one record for each dropped edge property that is no string. `import --from` stores them, and a further export passes them on.
The copy refuses such a key column. It has no run whose command could be repeated, so the remedy is to add the property again and pass `--new-ids` once.

**Cost.** An optional field `import_records` in the unreleased manifest version 2, and one stream for each such property in the copy.

**Test.** `test_copy_of_an_export_knows_the_dropped_key_property` in `tests/cluster/imports/test_import_records.py`.

## An export that 0.3.0 wrote

Its manifest has no trace of the property, but its edges keep their ids.

**Fix.** The [lookup of WRONG-119](WRONG-119-key-type-of-the-last-release.md#looking-up-the-rows) tries every type for a key column without a property. If the graph has the rows under one, the import is refused and names it.
The type is not adopted, because it would merge `7` and `007` if the column was text. In a copy that this release has imported, text is an assumed type, so later imports look their rows up too.

**Test.** `test_stored_row_shows_an_unrecorded_dropped_property` and `test_assumed_text_of_a_copy_is_checked_by_later_imports`.

**Open.** The [proof and the failed attempt](WRONG-119-key-type-of-the-last-release.md#open) of WRONG-119 apply: without the role `read`, a dropped property and one that never existed give the same schema and records.
A copy that 0.3.0 has imported has the streams of any other import, so only its first import is checked. Assuming a type there would slow every upgraded graph's imports with a text key.
`tests/known_bugs/test_import_inputs.py` has the expected failure.
