# LOSS-92: a named pandas index was dropped

**Found by** a model tester who tried faults from public reports. The property was null, and the exit status was 0.

**Cause.** pandas stores evenly spaced integers as a range in the footer's metadata, which the reader ignored.

**Fix.** A named range is a column. One whose length is not the row count is refused unless `--column` skips it, since pyarrow keeps the metadata when it filters a table.

**Options.** The metadata are parsed lazily, because Python writes `NaN`, which is no JSON, into other fields. The test writes the metadata itself; pandas was not run.

**Cost.** A named index that is no property must now be skipped, as any other column.

**Test.** `test_named_range_index_of_pandas_is_a_column` in `tests/peers/warehouse/test_parquet_conventions.py`.
