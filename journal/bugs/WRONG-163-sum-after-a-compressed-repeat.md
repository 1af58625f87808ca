# WRONG-163: a summed file of 0.3.0 added again after a compressed repeat

**Found by** a model tester of the fixes of `import`: 201 for 101. No release had the bug.

**Cause.** The repeat wrote the run's completion record with the hash of the compressed bytes, and the fingerprint of a run with that record was no longer compared.

**Fix.** The fingerprints of each summed file and of each prefix of the files are compared with every `-v2` run.

**Cost.** None. If that run had several files and its repeat had other bytes after decompression, an original file is recognized only within a prefix of all of them; see R13.

**Test.** `step_summed_file` in `tests/upgrade/test_import_steps.py`.
