# WRONG-160: the refusal of ambiguous ids named no label

**Found by** a model tester of the fixes of `import`. The advice of the error was true of the file's edge type, but `--exact-ids` also applied to its endpoints: 4 nodes for 2. No release had the bug.

**Cause.** Only the last ambiguous id was reported, and a derived id has no column.

**Fix.** The error names every ambiguous label and edge type, and says that the option applies to all of them.

**Cost.** None.

**Test.** `step_choice_of_parquet_ids` in `tests/upgrade/test_import_steps.py`.
