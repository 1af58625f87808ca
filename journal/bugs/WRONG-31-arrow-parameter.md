# WRONG-31: `:param card => 'c-9'` set the wrong text

**Found by** a model tester of the clients. In the syntax of Neo4j's shell, the parameter became `> 'c-9'`, and the
query matched nothing.

**Cause.** `set_parameter` splits at `=`, and takes any value that is not JSON as a string.

**Fix.** `=>` is refused, and the message names the right form.

**Test.** `test_shell_refuses_a_malformed_script` in `tests/cluster/cli/test_cli_errors.py`.

**Cost.** A string that starts with `>` needs double quotes.
