# LOSS-21: a stray quote absorbed rows

**Found by** a model tester of the connectors. In tab-separated text, `"Big Al` in row 10 and `15"` in row 900 made one
cell of everything between them. 110 of 1,000 rows loaded, with exit status 0.

**Cause.** Such a file is valid CSV too, and `import` had no other reading of it.

**Fix.** A record with a quoted line break is refused if its first line and most of its lines have the header's number
of cells. `--quoting none` or `--quoting csv` then selects the reading. With a comma or semicolon the rule is
narrower; see PROMISE-31.

**Limit.** In a comma-separated file of only string columns, stray quotes on two adjacent lines are still one cell, as RFC 4180 says.

**Test.** `ImportFilesTest.StrayQuotesDoNotAbsorbRows`.

**Cost.** A valid file with such a cell needs `--quoting csv`.
