# WRONG-515: a summed file adds again after an import through a symbolic link

**Found by** a model tester of `import`.

**Symptom.** A file was imported as `latest/a.csv`, and then among the other files of its table as `dt=1/a.csv`. Its amounts doubled.

**Cause.** A file's identity has the `COLUMN=VALUE` directories of its path, and the link hid them.

**Open. Failed attempt:** the directories of the resolved path counted if it had more of them. A file under one path then added again after its link moved from `version=1` to `version=2`, as a model tester found.

**Rejected.** Always resolving: partitions that link to one stored file would be one file, and lose a day. Recording both paths was not tried.

**Tests.** The expected failure is in `tests/known_bugs/test_import_inputs.py`. `test_file_adds_once_after_its_symbolic_link_moves` in `tests/cluster/imports/test_import_identity.py` fails with that attempt.
