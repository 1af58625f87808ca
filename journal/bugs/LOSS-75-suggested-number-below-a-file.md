# LOSS-75: the number suggested for a replacement reached unrecorded ids

**Found by** a model tester of the operator's tools. A late file sorted before one that had been numbered from 5. `import` suggested 2, which overwrote edges that an earlier release had loaded from an `id` column.

**Cause.** The suggestion subtracted the added file's rows, and unrecorded ids were considered only around a reservation of 0.2.0.

**Fix.** A number is suggested only if every file repeats its own recorded numbers. Every replacement is checked against unrecorded ids, whichever version made the reservation. No attempt failed.

**Cost.** An added file needs a command of its own.

**Test.** `test_added_file_keeps_unrecorded_ids` in `tests/cluster/test_import_replacements.py`.
