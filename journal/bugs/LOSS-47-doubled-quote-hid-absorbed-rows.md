# LOSS-47: a doubled quote between two stray quotes hid the absorbed rows

**Found by** a model tester of the clients. 110 of 1,000 rows loaded, with exit status 0.

**Cause.** Since PROMISE-31, a doubled quote or a quoted header ended the check before it counted the lines.

**Fix.** Signs of a writer that quotes only raise the bar: most lines, and at least four, must be valid rows without a doubled
quote, indentation, or a space after a delimiter. Letters and indented JSON therefore still load.

**Test.** `ImportFilesTest.DoubledQuoteDoesNotHideManyAbsorbedRows`.

**Cost.** A cell that holds a CSV table with the file's own column types needs `--quoting csv`.
