# LOSS-20: data after a gzip member was dropped

**Found by** two model testers, of the file readers and of the clients. After `cat a.gz b.csv`, or with a flipped
bit in a later member's magic number, `import` and `ingest` loaded the first part and exited with 0.

**Cause.** `gzread` treats bytes that start no member as the end of the file.

**Fix.** `GzipReader` calls `inflate` itself, so whatever follows a member must be another one. The error names
the offset. Zero padding is refused too, since a member that a crash has zeroed looks the same.

**Tests.** `GzipReaderTest`, and `test_ingest_refuses_text_after_gzip` in `tests/cluster/cli/test_cli_errors.py`.

**Cost.** A padded file must be decompressed first.
