# WRONG-67: the suggested `--first-row-number` stored files twice if their numbers were not adjacent

**Found by** a model tester of the operator's tools. Six files were imported one by one beside a live stream. With the number suggested for their corrected directory, five were stored twice.

**Cause.** The number came from the first similar file, and nothing checked where the others landed. Default numbers have gaps since LOSS-23 and LOSS-67.

**Fix.** `find_renumbered_file` checks every file, for both the suggestion and a requested number. A shortened file is no replacement either, since its last edges would remain. No attempt failed.

**Cost.** Such files need one command each, and a shortened file needs `--force`.

**Tests.** `test_files_with_a_gap_are_not_renumbered` and `test_shortened_file_is_no_replacement` in `tests/cluster/test_import_replacements.py`.
