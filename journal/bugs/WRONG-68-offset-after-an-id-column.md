# WRONG-68: a correction was misnumbered if 0.2.0 had numbered the file after one with an `id` column

**Found by** a model tester of the operator's tools. The file had the ids 3 to 6. `import` suggested and accepted 1, so rows were stored twice.

**Cause.** A reservation with the hashes of one file was taken to start with that file. Files with an `id` column add to the offset, but have no hashes.

**Fix.** The offsets count as unknown if the file has fewer rows than the reservation, or if the graph has its first or last row at another id (`verify_file_offsets`). The row count alone would miss an extended file. No attempt failed.

**Cost.** Up to four queries per file and reservation. With the role `ingest`, correcting a file of 0.2.0 needs `--force`.

**Test.** `test_offset_of_a_file_with_ids_is_not_ignored` in `tests/cluster/test_import_replacements.py`.
