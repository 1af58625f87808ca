# LOSS-81: a moved last row proved a wrong offset

**Found by** a model tester of the fixes of LOSS-79 and WRONG-73 to 76. Release 0.2.0 numbered a file after one with an `id` column. With its first row corrected, and as many rows prepended as the other file has, `import` suggested and accepted the number 1, and overwrote the other file's edges.

**Cause.** `verify_file_offsets` accepted the last row alone, which proves only where the file ended.

**Fix.** It requires the recorded first row.

**Failed attempts.** The fix of LOSS-79 detected prepended rows only if the earlier first row recurred.

**Cost.** A correction of the first row of a file of 0.2.0 needs an override.

**Test.** `test_last_row_alone_proves_no_offset` in `tests/cluster/test_import_changed_files.py`.
