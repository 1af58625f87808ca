# LOSS-80: an extended file of 0.1.0 overwrites the next file's edges (open)

**Found by** a model tester of the fixes of LOSS-74 to 77. With its earlier `--first-row-number` and without `--force`, the additional rows overwrite edges that have the same ids and endpoints.

**Cause.** Release 0.1.0 recorded neither where a file ends nor its ids, so the number is not checked.

**Rejected fixes,** neither of which was built. A lookup cannot distinguish the cases: one file of four rows with the last corrected, and files of three rows and one row with the first extended, have the same edges and input. Requiring `--force` for every small number would break the released procedure for repeating an import of 0.1.0, and the forced command would overwrite the same edges.

**Mitigation.** No error suggests that number. The advice and the docs require the earlier row count, and state the harm.

**Test.** Expected failure: `test_extended_file_of_0_1_0_keeps_the_next_file` in `tests/known_bugs/test_import_limits.py`.

**Closed** by removing row numbers, with the tests named here: [an edge's id comes from its row](../design/edge-ids-from-rows.md).
