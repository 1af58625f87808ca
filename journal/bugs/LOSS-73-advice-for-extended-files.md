# LOSS-73: the advice for extended files of 0.2.0 overwrote the next import's edges

**Found by.** A model tester of the fix of LOSS-72, which caused it; no release has it.

**Symptom.** After one of two files that 0.2.0 had numbered together gained rows, `import` advised `--force`. The additional rows then took the ids of a later import.

**Cause.** The advice for unknown offsets also applied to a changed row count, and stated no condition.

**Fix.** It says to import additional rows or files separately, and offers `--force` only for unchanged row counts. `--force` itself still overrides the check.

**Test.** `tests/cluster/test_import_extended_files.py`.
