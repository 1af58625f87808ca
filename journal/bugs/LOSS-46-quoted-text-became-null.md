# LOSS-46: R's quoted text `"NA"` was stored as null

**Found by** a model tester of the clients; the fix of WRONG-8 caused it. With `--null NA`, the row `1,"NA",3` lost its region
if the file had no missing value.

**Cause.** A quoted header was taken as proof that the writer quotes every cell.

**Fix.** The quoted text is null only if every other value of its row is quoted too.

**Still open.** R's file of only string columns and without a missing value has the same bytes as one that quotes its null text. If all files of a command
are of that kind, `--null` can mean nothing but the quoted text, and a refusal would bring WRONG-8 back. R's file then needs `--literal-text`
(`test_quoted_text_of_an_r_export_is_kept` in `tests/known_bugs/test_import_limits.py`).

**Test.** `ImportFilesTest.QuotedNullTextBesideAnUnquotedNumberIsText`.

**Cost.** A writer that quotes its null text but no numbers gets that text stored, as in 0.2.0.

**Second pass.** The decision by row made `"NA"` text beside an unquoted number, and null beside the `""` that pandas writes for a missing one. A file with
both kinds of row is now refused if a `--null` text is in the second (`QuotedNullTextBesideAnUnquotedNumberIsText`).

**Third pass.** Each file was judged by itself, although one `--null NA` is often meant for another file of the same export. A quoted null text is now refused if any file of the
command has a quoted header and unquoted values (`QuotedNullTextBesideAFileWithUnquotedValuesIsRefused`).

**Closed** by [a rule](../design/csv-rules.md) that replaces these checks and their tests: every quoted null marker needs `--quoted-null`.
