# WRONG-117: the copy of an export added a file to a sum again

**Found by** a model tester of the fixes of `import`: 200 for 100.

**Cause.** A sum's record counts only with its run's stream, which a copy lacks, so it was not copied.

**Fix.** The records of runs with an event are copied with the stream 0, which always counts.

**Cost.** The copy refuses the command that its origin skips, and has its streams of records.

**Test.** `test_copy_of_an_export_knows_the_summed_files` in `tests/cluster/imports/test_import_records.py`.
