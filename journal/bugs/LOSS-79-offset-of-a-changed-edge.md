# LOSS-79: a changed edge counted as proof of a file's numbers

**Found by** a model tester of the fixes of LOSS-74 to 77. Release 0.2.0 numbered a file after one with an `id` column, and a stream updated the edge of its first row. For the extended file, `import` suggested and accepted the number 1, and overwrote the other file's edges.

**Cause.** `verify_file_offsets` failed only if it found the row at another id. Prepended rows could also move the last row to the expected id.

**Fix.** Each recurring outer row needs an equal edge at the expected id, and a recorded first row must not have moved. Otherwise the offsets are unknown.

**Cost.** A correction of a file of 0.2.0 whose outer edges were updated, deleted or expired needs an override.

**Test.** `test_unproved_offset_is_refused` in `tests/cluster/test_import_changed_files.py`.
