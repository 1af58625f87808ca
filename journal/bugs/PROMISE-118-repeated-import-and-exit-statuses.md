# PROMISE-118: a repeated import of 0.2.0 failed, and invalid arguments exited with 1

**Found by** a model tester of the fixes of LOSS-74 to 77. After an upgrade, an unchanged command with an `id` column and a numbered file was refused. An unknown `--encoding`, `--timeout-ms 0`, and `--at-epoch` with `--min-epoch` exited with 1.

**Cause.** `refuse_reserved_ids` compared the ids with the command's whole reservation, which counts the rows of the `id` column too. Only the file reader or the gateway checked those arguments.

**Fix.** The command's own reservation stands for the exact numbers of its files, which the content hash proves. The changelog has a step for a real overlap. The arguments are checked before any request.

**Cost.** None.

**Tests.** `test_command_of_0_2_0_with_an_id_column_is_repeatable` in `tests/cluster/test_import_changed_files.py`, and `test_invalid_arguments_exit_with_2` in `tests/cluster/cli/test_cli_errors.py`.
