# WRONG-162: a Parquet decimal missed the id of a stream or another shard

**Found by** a model tester of the fixes of `import`. A stream or a CSV shard wrote `1.50`, and the import added `1.5`. No release had the bug.

**Cause.** The check of [WRONG-114](WRONG-114-decimal-id-in-two-formats.md) sees only the ids of its own command and of earlier imports.

**Fix.** A decimal id loses its zeros by default only if that check sees every writer of the graph. Beside a stream or another shard, `--legacy-ids` or `--exact-ids` is required.

**Options.** Always keeping the scale, as 0.3.0 did, restores WRONG-96: BigQuery's `4711.000000000` beside `4711`. Keeping it only beside streams and shards does so there, without a message. Trimming only whole numbers splits `2.00`.

**Cost.** Such a command of 0.3.0 needs an option: once for each label beside a stream, and in every sharded import. A stream that starts after the import is not checked.

**Test.** `test_decimal_id_beside_a_stream_needs_a_choice` and `test_decimal_id_of_a_shard_needs_a_choice` in `tests/peers/warehouse/test_parquet_conventions.py`.
