# SEC-10: JSON output carried a producer's control characters to the terminal

**Found by** a model tester of the fix of SEC-6. `source quarantine`, `source show` and `status --json` printed the C1 controls and bidirectional
overrides of an invalid message.

**Cause.** They printed the server's JSON as it is, and JSON need not escape those characters.

**Fix.** All JSON output of the command line, also that of `schema` and `query`, writes them as `\u` escapes, which changes no value.

**Test.** `test_json_output_escapes_control_characters` in `tests/cluster/cli/test_cli_errors.py`. **Cost.** None.
