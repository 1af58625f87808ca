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

**Test.** `test_key_of_two_shards_fails_the_load` in `tests/cluster/imports/test_cli_bulk_import.py`.

## Files that add to a sum again

**Cause.** A summed file was identified by its stored bytes, so a compressed copy, or the file after rows were appended, was new.

**Fix.** The identity is the checksum of the decompressed bytes, and the cluster also records their count. A file is compared at each recorded count that ends a line, and is refused if that prefix was added before.

**Cost.** The third read decompresses, and there is one more stream for every 24 summed files. New rows that happen to start with a whole earlier file need `--run N`, as an equal file does.

**Test.** `test_extended_or_compressed_file_adds_no_row_again`; `test_compressed_repeat_records_each_file` with the release binary.

## Open

Both cases have an expected failure in `tests/known_bugs/test_import_inputs.py`.

- **Any other overlap.** After `a,1 / b,2`, the file `b,2 / c,3` is either a moving window or the next day's amounts, in which `b` again has 2. The cluster, the bytes and the options are equal, so `import` gives both
  one result. Refusing it refuses any day that shares one row with an earlier day, which is the ordinary input of a sum.
- **Another option for a file that only 0.3.0 has imported.** That release kept only a hash of the events. The cluster is the same after it loaded `09:00` under `--timezone UTC`, and after it loaded another file with `09:00Z`.
  The file with `09:00` under `Europe/Berlin` corrects the first, and is new beside the second. A sum is protected by `--run`; the same demand for `--id-from` would stop every import of edges after the upgrade.
