# SEC-6: error messages printed control characters

**Found by** a model tester of the clients. A refused event's C1 controls and bidirectional overrides reached the
terminal in the error message of `ingest`.

**Cause.** The server quotes values as JSON, which leaves those characters as they are, and only `query` escaped them.

**Fix.** Every subcommand and the shell print errors through `print_error`, which escapes all but line feeds.

**Test.** `test_ingest_escapes_control_characters` in `tests/cluster/cli/test_cli_errors.py`.

**Cost.** None.
