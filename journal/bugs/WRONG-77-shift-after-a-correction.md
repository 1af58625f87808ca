# WRONG-77: an obsolete version of a file hid shifted rows

**Found by** a model tester of the fixes of LOSS-79 and WRONG-73 to 76. After a correction of a file's last two rows, a version with one row removed and one appended was accepted as a replacement: 10 edges for 6 rows.

**Cause.** The records of versions have no order, and `find_shifted_file` accepted a file if any longest version showed no shift. An obsolete version whose rows do not recur shows none.

**Fix.** A shift against any longest version is an error.

**Failed attempts.** The fix of WRONG-73 required only one version without a shift.

**Cost.** After a forced replacement that reordered the outer rows, later corrections need the override too.

**Test.** `test_obsolete_version_hides_no_shift` in `tests/cluster/test_import_changed_files.py`.
