# WRONG-20: `query` and `shell` ignored parts of their input

**Found by** a model tester of the clients.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `--max-staleness-ms "$UNSET"` returned stale data | CLI11 resets an optional for an empty value | The numeric options of queries take only decimal digits, and exit with 2 otherwise |
| A script's queries after an open `/*` were skipped, with exit status 0 | The splitter dropped the open comment | An error at the end of the script |
| Pasted tabs vanished from a query | libedit leaves `^I` unbound | It is bound to `ed-insert` |

**Tests.** `test_query_refuses_an_invalid_bound` and `test_shell_refuses_a_malformed_script` in
`tests/cluster/cli/test_cli_errors.py`; `test_interactive_shell_keeps_pasted_tabs` in `test_cli_clients.py`.

**Cost.** A script that passed an empty bound must omit the option.
