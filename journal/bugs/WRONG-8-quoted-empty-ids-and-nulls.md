# WRONG-8: `""` was an id, and `--null` ignored quoted cells

**Found by** a model tester of the file readers. Rows with the id `""` shared one node. With every cell quoted,
`--null NA` stored the text `NA`.

**Cause.** Quotes counted as the user's mark of real text, although Spark and pandas add them by themselves.

**Fix.** An empty id needs `--literal-text`. If the header is quoted, a quoted `--null` text is null, unless the file
also has it without quotes: R writes a missing value as `NA`, and Namibia's code as `"NA"`. If the unquoted form first
occurs after the first MiB, the import is refused.

**Tests.** `ImportFilesTest.QuotedEmptyIdIsMissing` and `NullTextMayBeQuotedIfEveryCellIs`.

**Cost.** A real id `""` needs the option.
