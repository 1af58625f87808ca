# LOSS-76: the advice for two corrected files of 0.2.0 overwrote the file between them

**Found by** a model tester of the operator's tools. Release 0.2.0 numbered three files in one command. For corrections of the first and third, the error advised one number with `--force`, which gave the third the ids of the second.

**Cause.** The advice of LOSS-73 assumed that the files had been adjacent and of one type.

**Fix.** Where no record proves the numbers, the advice is one command per file, with the id of that file's first row. No attempt failed.

**Cost.** More commands.

**Test.** `test_files_with_unknown_offsets_need_one_command_each` in `tests/cluster/test_import_replacements.py`.
