# PROMISE-144: valid Parquet files were refused with a false cause

**Found by** a model tester who tried faults from public reports: a file with an empty data page, and one with Dremio's list in field 15 of `ColumnMetaData`.

**Cause.** The library takes an empty page for the end of the column, and decodes a known field without checking its type.

**Fix.** The bridge skips empty pages. A footer that fails is parsed again without the fields of `ColumnMetaData` after the 11th, which the reader does not need.

**Options.** The test first compared with pyarrow, which silently returned no row for a leading empty page. It now compares with DuckDB.

**Cost.** None for other files.

**Test.** `test_unusual_valid_file_is_read` in `tests/peers/warehouse/test_parquet_conventions.py`.
