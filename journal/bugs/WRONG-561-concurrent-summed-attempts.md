# WRONG-561: concurrent attempts of one summed import both added

**Found by** a model tester of the fix of [LOSS-460](LOSS-460-equal-rows-of-two-days.md). No release has it.

**Symptom.** Two commands with equal events started together, from files with other line ends or in `attempt=1/` and `attempt=2/`. The sum doubled.

**Cause.** A run's name had hashes of its files and directories, so the commands had two streams, and neither saw an event of the other.

**Fix.** The name depends only on the events, the schema and the run's number, so the sequencer discards the second command's events. The hash of the directories is a record.

**Rejected.** Separate streams only with `--run`: two attempts with the same `--run` would both add.

**Cost.** Concurrent commands for two days with equal events add once, as in 0.3.0. One more stream for each summed run in `COLUMN=VALUE` directories.

**Test.** `test_concurrent_attempts_add_once` in `tests/cluster/imports/test_import_identity.py`.
