# PROMISE-180: repeating a command of 0.3.0 did not record it

**Found by** a model tester of the fixes of `import`, with a microsecond timestamp in a string property. Every new summed file still needed `--run 1`. No release had the bug.

**Cause.** The corrected values are another run, so the run of 0.3.0 got no completion record.

**Fix.** The search of [WRONG-161](WRONG-161-exact-ids-override-a-run.md) also finds this run, and the repeat writes its completion record.

**Options.** Replaying the values of 0.3.0 needs less code, but a repeat could then never correct them.

**Cost.** As for WRONG-161.

**Test.** `test_repeat_with_corrected_values_records_its_run` in `tests/upgrade/test_import_steps.py`.
