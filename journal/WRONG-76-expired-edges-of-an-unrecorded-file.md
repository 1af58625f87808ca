# WRONG-76: one expired edge disabled the recognition of a corrected file of 0.2.0

**Found by** a model tester of the fixes of LOSS-74 to 77. After the first row's edge had expired, the file with all amounts corrected was added again: 198 edges instead of 99.

**Cause.** `refuse_unrecorded_files` needed the edges of the first row, the last row and all sampled rows.

**Fix.** `RowLookup::list_aligned_ranges` derives a first number from each sampled row's edges and index. Five distinct pairs of endpoints that agree suffice. A file with fewer remaining edges belongs to the open part of WRONG-69.

**Cost.** Up to 20 more queries for each new numbered file, in a cluster into which 0.1.0 or 0.2.0 has imported.

**Test.** `test_corrected_file_of_0_2_0_is_recognized_without_its_oldest_edges` in `tests/cluster/test_import_changed_files.py`.
