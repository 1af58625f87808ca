# LOSS-71: the number that `import` suggested for new edges overwrote edges that 0.2.0 had loaded from an `id` column

**Found by** a model tester of the LOSS-69 fix. After an upgrade, the first two numbered files of a type shared a row. The error
suggested `--first-row-number 1` for different edges, and that import overwrote the edges 1 to 4.

**Cause.** The refusal for unrecorded ids is the last one. The earlier ones print `find_unused_number`, which avoided such ids only
after a numbered import by 0.2.0.

**Fix.** It also returns a number above 4 × 10^15 if an import without id ranges exists and a file is the first numbered one of its type.

**Cost.** The suggested ids are large in such a cluster.

**Test.** `test_suggested_number_keeps_the_id_columns_of_an_earlier_release` in `tests/cluster/imports/test_import_history.py`.
