# WRONG-73: a replacement stored shifted rows twice

**Found by** a model tester of the fixes of LOSS-74 to 77. For a numbered file with a new row at the top or in the middle, `import` suggested and accepted the earlier number: 9 edges for 5 rows.

**Cause.** Only the first number and the row count were compared, and the advice required only the same order.

**Fix.** `find_shifted_file` requires that the recorded first two and last two rows, where they recur, keep their indexes. A longer file must have one of the last two. The advice states the exact condition, and offers deleting the edges first.

**Open.** Rows that move between unchanged outer rows are not detected, since the records hold no other row's index. A comparison of the sum of endpoint hashes cannot detect a permutation. A lookup of sampled rows in the graph would miss short shifts, and was not built.

**Cost.** A replacement reads its files once more. A correction of an outer row that equals another row, or of both last rows of an extended file, is refused.

**Tests.** `test_shifted_rows_are_no_replacement` and `test_row_indexes_span_blocks_and_files` in `tests/cluster/test_import_changed_files.py`. Expected failure: `test_shift_between_unchanged_outer_rows_adds_no_edges` in `tests/known_bugs/test_import_limits.py`.

**Closed** by removing row numbers, with the tests named here: [an edge's id comes from its row](../design/edge-ids-from-rows.md).
