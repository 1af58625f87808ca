# WRONG-46: overlapping numbered files of one command, or with an added column, were stored twice

**Found by** a model tester of the fix of WRONG-39. A directory of two daily exports gave 20,400 edges for 20,000 payments.

**Cause.** Files were compared only with the records of earlier commands, by hashes that cover all columns.

**Fix.** One more pass searches each file for the first two and last two rows of the command's other files, in succession. A file's own outer rows are also
looked up in the graph, where an edge may lack the values of added columns, and must have successive ids.

For other columns or sort orders, the same pass hashes each row's endpoints and the properties that two files have in common. The files overlap if they share
ten times more rows than they repeat within themselves, which estimates how many they would share by chance.

**Rejected.** Comparing the samples of a command's files: the parts of one table without timestamps share many rows.

**Limit.** With other columns or sort orders, an overlap is missed if it has under 10 rows (more if rows repeat or are sampled), or if the files share under a quarter of
the smaller one and of every range of time (PROMISE-69). Different edges can have equal rows, and nothing in the files tells the two cases apart. The lookup in the graph needs the role `admin` (WRONG-9).

**Tests.** `test_overlapping_files_of_one_command_add_no_edges` and `test_overlap_with_other_columns_adds_no_edges` in `tests/cluster/imports/test_import_history.py`;
`tests/cluster/test_import_shared_rows.py`; the expected failure `test_short_overlap_in_another_order_is_refused`.

**Cost.** That pass, if a type has several numbered files, and up to four queries per file. Different edges with many equal rows need `--first-row-number`.

**Closed** by removing row numbers, with the tests named here: [an edge's id comes from its row](../design/edge-ids-from-rows.md).
