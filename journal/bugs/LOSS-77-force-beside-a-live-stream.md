# LOSS-77: beside a live stream, `import` checked no edge ids

**Found by** a model tester of the operator's tools. It was a lead from reading the code, which the test reproduces: beside a live stream, a `--first-row-number` or an `id` column overwrote another file's edges, and the number suggested for an extended file overwrote the stream's.

**Cause.** Every import there needs `--force`, which also skipped the checks of ids.

**Fix.** Beside a live stream only `--force-ids` skips them, and the stream's ids count as unrecorded. `--force` still suffices for ids that `backup recover` derived. No attempt failed.

**Cost.** A script that overwrites other files' ids on purpose, or extends a file with small numbers, needs `--force-ids` there.

**Test.** `test_force_beside_a_live_stream_still_checks_ids` in `tests/cluster/test_import_replacements.py`.
