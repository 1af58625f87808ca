# WRONG-516: a file from before its property's rule `sum` added again

**Found by** a model tester of `import`.

**Symptom.** A file was imported, its property got the rule `sum`, and a later command had the file among others. Its amounts doubled.

**Cause.** Only files that add to a sum are recorded.

**Fix, in part.** Such a run is found as one of 0.3.0 is: by the fingerprint of each summed file alone, and of each prefix of the command's files.

**Open.** One file of an earlier command with several is not recognized, since the cluster has only the fingerprint of all. Recording every file with a numeric column would
read most imports a third time and add streams, which never expire. Requiring `--run` after any such import would refuse every later import of new files. Neither was built.

**Tests.** `test_file_from_before_the_sum_rule_adds_once` in `tests/cluster/imports/test_import_identity.py`; the expected failure is in `tests/known_bugs/test_import_inputs.py`.
