# CRASH-115: a bulk load that 0.3.0 began could not be resumed

**Found by** a model tester of the fixes of `import`. The command waited for "another" load while the cluster was unavailable. No release had the bug.

**Cause.** The load's stream had got the suffix `-v3`.

**Fix.** A bulk load keeps `-v2` ([WRONG-115](WRONG-115-sum-without-a-record.md)). If Parquet values are read differently now, the import also tries the reading of 0.3.0 against the load in progress, or against committed shards.

**Cost.** One more validation in that case. The stream of shards does not name their files, so an unfinished sharded load with such values must be completed by 0.3.0, or aborted.

**Test.** `test_bulk_load_of_the_last_release_continues` in `tests/upgrade/test_import_steps.py`.
