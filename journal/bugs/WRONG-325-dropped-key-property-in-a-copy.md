# WRONG-325: the copy of an export stored edges of 0.3.0 twice after a key property was dropped

**Found by** a model tester of the operator's tools, as a remainder of [WRONG-119](WRONG-119-key-type-of-the-last-release.md).

**Symptom.** 0.3.0 imported edges with `--id-from at`, and the timestamp property `at` was dropped. After `export` and `import --from`, an overlapping file gave 4 edges for 3 rows. In the origin, that import is refused.

**Cause.** The refusal needs the dropped property, which the manifest's schema omits.

**Fix.** If a run without records may be older than a drop, the manifest lists one record for each dropped edge property that is no string. `import --from` stores them, and a further export passes them on.
The copy refuses such a key column. It has no run whose command could be repeated, so the remedy is to add the property again and pass `--new-ids` once.

**Cost.** An optional field `import_records` in the unreleased manifest version 2, and one stream for each such property in the copy.

**Open.** An export that 0.3.0 wrote has no trace of the property. Only a refusal of every text column of `--id-from` in every such copy would cover it, and the operator would have to know the answer. Export with this release.

**Test.** `test_copy_of_an_export_knows_the_dropped_key_property` in `tests/cluster/imports/test_import_records.py`.
