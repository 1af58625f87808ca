# WRONG-39: the overlap of two numbered exports was stored twice

**Found by** a model tester of the clients. An export that repeated the last 400 rows of the previous one gave 20,400 edges for
20,000 payments.

**Cause.** A first row was compared only with a first row, and a last with a last.

**Fix.** A file's record also has the hashes of its first two and last two rows. A file that has either pair anywhere is refused, as is
one that starts with an earlier last row or ends with an earlier first row. The error does not suggest the earlier file's numbers,
which would overwrite it.

**Rejected.** Searching for one row: unrelated files without timestamps share some, and its 32-bit hash would match by chance in large files.

**Test.** `test_overlapping_export_adds_no_edges` in `tests/cluster/imports/test_import_history.py`.

**Cost.** The record, which no release has written, grows by up to 30 bytes.
