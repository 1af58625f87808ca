# PROMISE-115: invalid arguments exited with status 1

**Found by** a model tester of the operator's tools. `import`, `import --nodes foo` and `query --param x` exited with 1 instead of the documented 2.

**Cause.** Only errors of the option parser were mapped to 2, not those of a subcommand's own parsing.

**Fix.** Those throw `UsageError`: the sources and format options of `import`, parameters, `--url`, `--stream`, `--position`, certificate hosts, and the layout and settings of `cluster start`. No attempt failed.

**Cost.** Scripts see 2 for these errors.

**Tests.** `test_invalid_arguments_exit_with_2` and `test_invalid_setting_exits_with_2` in `tests/cluster/cli/test_cli_errors.py`.
