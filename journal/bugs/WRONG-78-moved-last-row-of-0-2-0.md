# WRONG-78: a moved last row of a file of 0.2.0 was not checked

**Found by** a model tester of the fixes of LOSS-79 and WRONG-73 to 76. A file that 0.2.0 had numbered, with one row removed and one appended, was accepted as a replacement: 11 edges for 6 rows.

**Cause.** `find_shifted_file` needs a file record, and only the first rows of a reservation were checked for a shift.

**Fix.** `has_shifted_last_row` makes the offsets unknown if a recorded last row recurs before the end of a file that is not extended. An extended file, or one numbered with other edge types, is not checked for this. Below 4 × 10^15 it needs an override anyway, whose advice states the condition. Above, it belongs to the open part of WRONG-73.

**Failed attempts.** None.

**Cost.** A correction of a last row that equals another row needs an override.

**Test.** `test_shifted_last_row_of_0_2_0_is_refused` in `tests/cluster/test_import_changed_files.py`.
