# LOSS-72: correcting the second file of a numbered import by 0.2.0 overwrote the first file's edges

**Found by** a model tester of the LOSS-70 fix. Release 0.2.0 numbered two files in one command. For a correction of the second
file alone, `import` suggested and accepted `--first-row-number 1`.

**Cause.** That release recorded one range for all files of a command. A file that resembled any of them counted as a repetition
from the range's start.

**Fix.** If such a range has several files of a type, a command repeats it only with the same number of files and rows, and with each
file's first or last row at the same index. Any other command that reaches the range needs `--force`, and the error suggests no number
for a replacement. The reservation has the hashes of at most 16 files, so one with 16 always needs `--force`.

**Cost.** Correcting one of these files alone needs `--force` also with the right number. Running the unchanged command once before
the correction records each file's numbers. Until then, `import` cannot detect that one file lost as many rows as another gained.

**Test.** `test_corrected_file_keeps_the_other_files_of_an_earlier_release` in `tests/cluster/imports/test_import_history.py`.
