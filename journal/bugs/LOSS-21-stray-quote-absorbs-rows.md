# LOSS-21: a stray quote absorbed rows

**Found by** a model tester of the connectors. In tab-separated text, `"Big Al` in row 10 and `15"` in row 900 made one
cell of everything between them. 110 of 1,000 rows loaded, with exit status 0.

**Cause.** Such a file is valid CSV too, and `import` had no other reading of it.

**Fix.** A record with a quoted line break is refused if its first line and most of its lines have the header's number
of cells. `--quoting none` or `--quoting csv` then selects the reading. With a comma or semicolon the rule is
narrower; see PROMISE-31.

That narrower rule had three gaps, which are closed. Two adjacent lines of only string columns now suffice, unless their
delimiters are punctuation. A quoted header shows a writer that quotes only if the record has a second quoted cell. An
absorbed row's empty value `""` no longer counts as a doubled quote.

**Still open** (`test_stray_quotes_that_form_a_valid_cell_absorb_no_row` in `tests/known_bugs/test_import_limits.py`). Under a header without spaces, `a,"Big Al` above `b, 15"` is one row. It has the form of the address
`a,"Main St` above `Town, NY"`, which is valid RFC 4180 and must load; only the meaning of the words differs. The same holds for
fewer than four plain lines beside a doubled quote (LOSS-47).

**Tests.** `ImportFilesTest.StrayQuotesDoNotAbsorbRows` and `StrayQuotesDoNotAbsorbOneRowOrRowsBelowAQuotedHeader`.

**Cost.** A valid file with such a cell needs `--quoting csv`.

**Closed** by [a rule](../design/csv-rules.md) that replaces these checks and their tests: every quoted line break needs `--quoting`.
