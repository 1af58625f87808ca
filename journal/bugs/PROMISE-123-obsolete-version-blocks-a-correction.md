# PROMISE-123: an obsolete version of a numbered file blocks later corrections (open)

**Found by.** A model tester of the fixes of LOSS-81 and WRONG-77, which caused it. 0.2.0 accepts these commands.

**Symptom.** A correction that moves no row is refused without `--force` in two cases: the first row of a file of 0.2.0 was corrected earlier; or an obsolete outer row equals a current row at another index.

**Cause.** The records of a file's versions have no order, so `find_replaced_ids` and `find_shifted_file` compare with each of them.

**Open.** No fix was tried. Trusting any one version that matches was the cause of WRONG-77. Both fixes stay, since they prevent overwritten and duplicate edges, and the refusal loses nothing.

**Test.** `tests/known_bugs/test_import_refusals.py` is the expected failure of the second case.

**Closed** by removing row numbers, with the tests named here: [an edge's id comes from its row](../design/edge-ids-from-rows.md).
