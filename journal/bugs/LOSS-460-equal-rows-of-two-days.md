# LOSS-460: a new summed file was skipped if its events equalled an earlier import's

**Found by** a model tester of `import`. Release 0.3.0 has it too.

**Symptom.** `dt=2027-01-06` and `dt=2027-01-07` had the same row, or two files differed only in a skipped column. The second command added nothing, and exited 0.

**Cause.** A run was found by the fingerprint of its events alone, although its records named other files.

**Fix.** A command continues only the runs that have recorded its summed files. A further record has a hash of their `COLUMN=VALUE` directories.
Other directories, and other bytes with a skipped column, are either new rows or a new export of the same ones, and are refused with both remedies.
A file without a skipped column has no value that the run lacks, and remains a repeat, as equal bytes are. The note about a complete run now also appears with `--run`.

**Rejected.**

- A hash of the files in the run's name, as the first version had: [concurrent attempts both added](WRONG-561-concurrent-summed-attempts.md).
- `--run 1` as the statement that the rows are the same: on a graph of 0.3.0 it states that they are new. It is accepted only to complete an interrupted run.
- Loading the rows of another directory without a question, as the first version did: a retry from `run_id=2/`, which 0.3.0 skips, then added twice.
- Refusing all other bytes: a retry that writes its Parquet file again would fail.

**Cost.** A retry that exports the same rows with other values in a skipped column, or into another `COLUMN=VALUE` directory, is refused. So is a day whose rows all equal another day's.

**Open.** A run of 0.3.0 has only its fingerprint, so the cluster is the same whichever of two such files it loaded, and its repeat must keep working. The first command with those events counts as that repeat.
So it is for a run from before the property had the rule `sum`. A repeated shard is still compared by its events; it has no `--run` with which to answer a refusal.
A command that starts before another with equal events has sent a row shares its stream, also if that one was killed. Both then count as loaded, as in 0.3.0; the server would have to check a condition on the records.

**Tests.** The first three in `tests/cluster/imports/test_import_identity.py`; the expected failure is in `tests/known_bugs/test_import_inputs.py`.
