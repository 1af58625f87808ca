# WRONG-76: one expired edge disabled the recognition of a corrected file of 0.2.0

**Found by** a model tester of the fixes of LOSS-74 to 77. After the first row's edge had expired, the file with all amounts corrected was added again: 198 edges instead of 99.

**Cause.** `refuse_unrecorded_files` needs the edges of the first row, the last row and all sampled rows.

**Failed attempt.** A lookup derived a first number from each sampled row's edges and index, and five distinct pairs of endpoints that agreed sufficed. It refused new daily files with recurring endpoints (PROMISE-119), and was undone.

**Open.** Release 0.2.0 recorded no sample of a file, so only the remaining edges' endpoints are evidence, and new files share those. A corrected file needs its `--first-row-number`.

**Test.** Expected failure: `test_corrected_file_of_0_2_0_is_recognized_without_its_oldest_edges` in `tests/known_bugs/test_import_limits.py`.

**Closed** by removing row numbers, with the tests named here: [an edge's id comes from its row](../design/edge-ids-from-rows.md).
