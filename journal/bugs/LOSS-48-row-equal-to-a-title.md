# LOSS-48: a data row equal to the title was skipped in concatenated files

**Found by** following a model tester's lead. If the last row of one file equalled the title of the next, `import` skipped both and
exited with 0. In the other positions that were tried, such a row was already an error that names `--literal-text`.

**Cause.** Any number of repeated titles was skipped above a header.

**Fix.** More of them than the first header has are an error.

**Limit.** One such row directly above a repeated header has the same bytes as a repeated title, and is skipped. The count starts
again in each block of 1 MiB.

**Test.** `ImportFilesTest.TitlesAndSeparatorsAreNotData`.
