# WRONG-461: one command added a summed file twice

**Found by** a model tester of `import`. Release 0.3.0 has it too.

**Symptom.** A directory had `a.csv` and `a.csv.gz`, two arguments overlapped, or a file stood beside its appended version. Each sum doubled.

**Cause.** Files were compared with the cluster's records, but not with each other.

**Fix.** Validation compares them by the same hashes, before a bulk load begins and also in a dry run. Two small part files can be equal by chance, so `--allow-equal-files` overrides the refusal.

**Rejected.** Loading such a file once guesses. `--run` cannot be the override, because shards lack it and graphs of 0.3.0 always need it.

**Cost.** Files of one target with an equal first line are read up to twice more. Shards are not compared with each other.

**Test.** `test_command_adds_each_file_once` in `tests/cluster/imports/test_import_identity.py`.
