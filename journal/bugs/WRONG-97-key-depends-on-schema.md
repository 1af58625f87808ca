# WRONG-97: `--id-from` stored every edge twice

**Found by** a model tester of the operator's tools. 100 rows became 200 edges after a key column had become a property, or under a corrected `--timezone` or `--null`.

**Cause.** A key column was hashed as its property's type, or else as text, and nothing compared one command's ids with another's.

**Fix.** The cluster records each key column's type, and later commands use it. It also records a checksum of each file's ids, and the same file is refused if they differ. A column that is text in one file and a typed Parquet value in another is refused if the spellings can differ.

**Options.** See [the design entry](../design/import-records.md), which also lists what is not detected.

**Cost.** A third read of the file, a few streams, and a second validation if a recorded type differs from the schema's.

**Test.** `tests/cluster/imports/test_import_records.py`.
