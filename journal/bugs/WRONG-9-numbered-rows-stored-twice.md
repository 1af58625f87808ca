# WRONG-9: `--number-rows` stored every edge twice

**Found by** the records and two model testers. It took a corrected option, corrected first and last rows, a corrected
17th file, or two overlapping runs of one command.

**Cause.** An earlier import was recognized only by the converted first and last rows of its first 16 files, and only
once its reservation was confirmed.

**Fix.** Each file has a record of its own, with the 20 smallest hashes of its rows, both as cells and as events, and
a hash of its name and endpoints. A new import looks up all of its rows in these samples, and asks for
`--first-row-number` if a quarter of one recurs. A run adopts an announced reservation of the same contents.

A short excerpt has none of those 20 rows. So the new file's own sample is looked up in the graph, with one query per row, and
the file is refused if three quarters of it equal numbered edges.

**Rejected.** Reusing the numbers of the same text automatically: two imports may take different columns of one file.
Refusing at one common row: unrelated files without timestamps share some.

The role `ingest` may not query. So a file's record also has the range of each timestamp column, and with that role a file is refused if it is
no longer than the earlier files of its period and its bounds lie within their ranges. Consecutive daily files never do; a file of late arrivals does, and needs `--first-row-number`.

**What remains.** With `ingest`, an excerpt of a file without a varying timestamp still counts as new, as does an overlap with other columns. Recognizing any one row takes some
bits for every imported row, which stream names cannot hold. A route for the lookup would let that role read the graph, and a
refusal without evidence would stop every daily file that is smaller than an earlier one. `tests/known_bugs/test_import_limits.py` shows it.

**Limit.** Rows have no identity, so a file in which nearly every row and some endpoints changed counts as new. Files that 0.2.0 imported have only their old record.

**Tests.** `test_corrected_rows_and_options_are_not_added_again`, `test_every_file_of_a_directory_is_remembered`,
`test_excerpt_of_a_numbered_file_adds_no_edges`, `test_role_ingest_refuses_a_file_within_an_earlier_period` and `test_overlapping_runs_share_their_row_numbers` in `tests/cluster/imports/test_import_history.py`.

**Cost.** Up to two more streams per numbered file, and two more passes and up to 20 queries per file if its type has earlier ones.
New edges that nearly all equal earlier ones need `--first-row-number`.

**Closed** by removing row numbers, with the tests named here: [an edge's id comes from its row](../design/edge-ids-from-rows.md).
