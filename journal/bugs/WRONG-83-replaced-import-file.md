# WRONG-83: an import mixed two versions of a replaced file

**Found by** reading the S3 client, and then the other readers for the same mistake.

**Cause.** An import opens each file for its header, and again for each pass and decoding thread. Block hashes tied the second pass to the first, but nothing tied the first to one version:

- A download compared only the object's size between its ranges, and separate opens compared nothing.
- A CSV file that was replaced after its header was read, local or not, had its rows read under the old columns. With many part files, minutes lie between the two reads.

**Fix.** The S3 file system remembers the ETag and size of each object that the process has opened. Every later request has `If-Match`, and its response is compared too, for a server that ignores the header.
Each pass compares a CSV file's first block with the one that gave its header.

**Tests.** `test_replaced_object_is_refused_at_every_request` and `DetectsAFileThatChangedAfterItsHeaderWasRead` fail without the fix.
