# WRONG-69: files that resemble or overlap those of 0.1.0 or 0.2.0 were stored twice

**Found by** a model tester of the operator's tools. After an upgrade, `import` accepted a file of 0.2.0 with every value corrected, one extended at both ends, and one that started with its last row.

**Cause.** Those releases recorded no samples. Only first rows were compared with first rows, and last with last.

**Fix.** The recorded outer rows are looked up anywhere in the new files. The graph is searched for a range of ids with the file's endpoints (`refuse_unrecorded_files`), and for excerpts among all unrecorded ids.

**Open.** The cases that [docs/import.md](../../docs/import.md) lists as not recognized. A file with fewer than 20 pairs of endpoints and all rows changed differs from a new file only by its name, which neither release recorded. Release 0.1.0 did not record where its files begin and end, and the role `ingest` cannot read the graph.

**Cost.** In such a cluster, each new numbered file takes a few more queries, and a file whose rows equal edges from an `id` column counts as an excerpt.

**Tests.** `test_similar_and_overlapping_files_of_0_2_0_are_refused` and `test_file_of_0_1_0_is_not_added_again` in `tests/cluster/test_import_replacements.py`. Expected failure: `test_changed_file_of_an_earlier_release_is_not_added_again` in `tests/known_bugs/test_import_limits.py`.

**Closed** by removing row numbers, with the tests named here: [an edge's id comes from its row](../design/edge-ids-from-rows.md).
