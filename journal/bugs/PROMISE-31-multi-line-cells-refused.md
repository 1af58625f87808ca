# PROMISE-31: valid multi-line cells were refused

**Found by** a model tester of the fix of LOSS-21, which caused it. An address, a letter or indented JSON beside an
int id was refused as "lines that look like rows".

**Cause.** From three lines on, the check counted only delimiters.

**Fix.** With a comma or semicolon, a line counts only if it is a valid row under the schema; a file of only string
columns needs three. A quoted header or a doubled quote shows a writer that quotes, and turns the check off, but no
longer for tabs. LOSS-21 has since narrowed these exemptions. The tester also found that a row equal to a title was skipped; without a header after it, it is now an error.

**Tests.** `ImportFilesTest.QuotedLinesThatCannotBeRowsAreOneValue` and `TitlesAndSeparatorsAreNotData`.

**Cost.** With only string columns, a cell of three lines that each have a row's commas still needs `--quoting csv`.
