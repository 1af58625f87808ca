# R5: a data row was skipped as a title

**Found by** the records of [LOSS-48](LOSS-48-row-equal-to-a-title.md) and of the [test of the input rules](../design/input-rules-test.md). `Visa,` above a header, or above a repeated one, was skipped with the exit status 0.

**Cause.** A single text counted as a title even if it was a valid row.

**Fix.** A row with all cells and a valid id is skipped only under `--skip-titles`, wherever it is.

**Options.** Requiring the option for every skipped row would also refuse titles that cannot be data: a short row is an error below the header.

**Cost.** A spreadsheet pads its title with delimiters, so a node file with string ids and a title needs the option.

**Test.** `ImportFilesTest.TitleThatIsAValidRowNeedsAnOption`. Two existing tests had such titles; they now have short ones, or pass the option.
