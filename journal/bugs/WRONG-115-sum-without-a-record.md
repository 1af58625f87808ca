# WRONG-115: a summed file without a record added again

**Found by** a model tester of the fixes of `import`, in two ways: after a bulk load whose command was killed at its commit (2,000,100 for 1,000,100), and after an import by 0.3.0, among other files or without a file that Databricks had removed.

**Cause.** A file without a record counted as new, unless its fingerprint or that of a prefix of the files matched a run.

**Fix.** A run that its records do not precede ends in `-v2`, and a completion record follows them. While such a run lacks that record, a summed file that has none needs `--run`. An import that has waited for a bulk load also waits for that record.

**Options.** Records in the commit would change the catalog, and would not help with 0.3.0. More fingerprints cannot cover a file that is gone.

**Cost.** After an import by 0.3.0, a job with a `sum` needs `--run 1`, unless all its earlier commands are repeated. A bulk load adds one stream.

**Test.** `test_bulk_load_that_is_killed_at_its_commit_adds_once` in `tests/cluster/imports/test_import_records.py`; `step_summed_file` in `tests/upgrade/test_import_steps.py`.
