# WRONG-103: a damaged export was imported

**Found by** a model tester of the operator's tools. Of 41 flipped bits, validation accepted 30 in Parquet and 31 in CSV.

**Cause.** The manifest had only sizes and row counts.

**Fix.** Version 2 of the manifest has the XXH3-64 of each file, and one of its own values, which covers the schema and the labels. Both are compared before validation. Version 1 is still read.

**Options.** Parquet's page checksums would cover neither the footer nor CSV.

**Cost.** `import --from` reads the files once more. 0.3.0 refuses a new export, and an edited manifest is refused.

**Test.** `test_unfinished_or_damaged_export_is_refused` in `tests/cluster/imports/test_export.py`.
