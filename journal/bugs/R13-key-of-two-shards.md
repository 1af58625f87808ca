# R13: an `--id-from` key that two shards shared merged two edges

**Found by** the [test of the input rules](../design/input-rules-test.md). Within one command, the same two rows are an error.

**Cause.** Each shard compared only its own keys, and the build combines rows of one edge, as it must for files with an `id` column.

**Fix.** A shard's runs name the edge types whose ids it derives. The build fails if an edge of such a type has two rows that differ or add to a `sum`, and every shard
reports the type and the node. Nothing is committed, and `import --abort` discards the load.

**Options.** The shards could exchange their hashes, 8 bytes a row, but have no channel. A field of the logged load would change the catalog; the runs' headers
already reach every builder. A type that any run of a bucket loads from an `id` column is not checked there, because its rows may repeat.

**Cost.** One more pass over each outgoing list of such a type, which was not measured. A later shard can no longer correct a row of an earlier one.
The first fix also refused equal rows, and so the overlapping files that the manual of 0.3.0 allowed. Their upsert loses no value, so they load again; two equal transfers with one key are one edge, as across commands.
The field is sent to storage nodes from cluster version 5 on, so nothing is checked before. A gateway of 0.3.0 refuses such a run.

**Open.** A changed file that overlaps an earlier one still adds to a `sum` again: a row has no identity that would tell it from a new, equal one.
`test_extended_file_adds_only_its_new_rows` in `tests/known_bugs/test_import_inputs.py` shows it. No fix was tried.

**Test.** `test_key_of_two_shards_fails_the_load` in `tests/cluster/imports/test_cli_bulk_import.py`.
