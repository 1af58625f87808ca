# WRONG-515: a summed file added again after an import through a symbolic link

**Found by** a model tester of `import`.

**Symptom.** A file was imported as `latest/a.csv`, and then among the other files of its table as `dt=1/a.csv`. Its amounts doubled.

**Cause.** A file's identity has the `COLUMN=VALUE` directories of its path, and the link hid them.

**Fix.** Those of the resolved path count if it has more of them.

**Rejected.** Always resolving: partitions that link to one stored file would be one file, and lose a day.

**Cost.** The path of each recorded local file is resolved.

**Test.** `test_symbolic_link_keeps_the_partition` in `tests/cluster/imports/test_import_identity.py`.
