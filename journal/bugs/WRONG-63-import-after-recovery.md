# WRONG-63: after `backup recover`, a repeated numbered import stored its edges twice

**Found by** a model tester of `backup recover`, before its release. The runbook's `import --force` of the same file turned 5,000 edges into 10,000.

**Cause.** A recovery reserves the range of each type's edge ids, but has no record of the files. The only guard was the lookup of excerpts. It needs the role
`admin`, and misses an interrupted import whose first rows have expired or were deleted.

**Fix.** While a recovered range has ids outside the ranges of recorded imports, a numbered file of that type that has no reservation needs `--first-row-number`.
Suggested numbers lie a billion above a recovered range. Directly above it, an interrupted import that is repeated with `--force` would overwrite their edges.

**Rejected.** Asking only at the first import, as after an import of 0.2.0: the lost file may be repeated after a new one. Suggesting the range's first id for a
repeated file: its first rows may have expired.

**Test.** `test_lost_import_is_not_repeated_with_new_row_numbers` in `tests/cluster/backup/test_backup_recovery.py`.

**Cost.** If a producer wrote some of the ids, if the range spans unused numbers, or if the lost files are not imported again, every later numbered file of that type needs the option.
The error has the number to pass.
