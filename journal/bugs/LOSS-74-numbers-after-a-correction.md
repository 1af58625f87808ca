# LOSS-74: after a correction, the next numbered import overwrote edges of 0.1.0

**Found by** a model tester of the operator's tools. Release 0.1.0 numbered two files. After the first was corrected with `--first-row-number 1`, a new file got the ids of the second.

**Cause.** Any reservation of the type counted as proof that the unrecorded ids lie below it.

**Fix.** While an import of 0.1.0 or 0.2.0 exists, no unrecorded id below 4 × 10^15 counts as free (`has_unrecorded_ids`), so default numbers start above that.

**Failed attempts.** The fixes of LOSS-67 and LOSS-71 moved the numbers only in particular cases, to keep them consecutive.

**Cost.** In such a cluster, default numbers no longer continue after an explicit small number.

**Test.** `test_new_file_after_a_correction_keeps_unrecorded_ids` in `tests/cluster/test_import_replacements.py`.
