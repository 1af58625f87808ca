# LOSS-22: `import` took overwritten rows as loaded

**Found by** a model tester of the connectors. After a restore, importing an earlier day's file loaded nothing. An
import that had once been killed resumed although another had since overwritten its first rows. Both exited with 0.

**Cause.** Later writers were detected by `idle_ms`, the time at which one gateway received a position, and only
for a complete import.

**Fix.** The run number in the stream's name is 1 plus the sum of all other streams' positions at its start.
Positions only increase and a restore keeps them, so a run resumes exactly if no other stream has written since.

**Rejected.** Comparing the epochs of the last events misses a writer that ran during the import, and a restore
assigns new epochs.

**Tests.** `test_interrupted_import_reloads_overwritten_rows` and
`test_repeated_import_reloads_rows_overwritten_during_it` in `tests/cluster/imports/test_import_history.py`.

**Cost.** Beside a writing stream, an interrupted import starts over. So does one that 0.2.0 began.
