# PROMISE-75: an intact restore failed beside concurrent runs

**Found by** a model fixer, from a lead of a model tester. In 1 of 32 trials with 6 to 41 simultaneous runs, a run with an intact backup failed with
"the restore is already complete", followed by "The restore is incomplete". The cluster was whole.

**Cause.** The leader refuses a step once it has admitted another run's completion. The refused run then read the status, which shows only committed state.
The lead suspected the limit of ten immediate attempts after a conflict. No trial reached that limit.

**Fix.** The refused run sends a command without effect, which returns after the completion, and then reads the status. Conflicts are retried every 10 ms for the retry period.

**Tests.** `test_run_succeeds_while_another_completion_is_uncommitted` and, with a proxy that injects the conflicts,
`test_run_outlasts_many_conflicting_runs` in `tests/cluster/backup/test_concurrent_restores.py`. Both failed before.

**Cost.** One more write on that path.
