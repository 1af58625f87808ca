# WRONG-114: one decimal id was two nodes in Parquet and CSV

**Found by** a model tester of the fixes of `import`, with DuckDB's `4711.10`. No release had the bug.

**Cause.** The fix of WRONG-96 trims the zeros of Parquet decimals only, and spellings were compared only for `--id-from`.

**Fix.** The record of [WRONG-113](WRONG-113-two-meanings-of-new-rows.md) also says whether a decimal was trimmed and whether a text id is padded. A label with both is refused, and `--legacy-ids` loads it.

**Options.** Trimming text would merge the versions `1.1` and `1.10`. Keeping the scale whenever a text is padded would split `4711.100000000` from `4711.10` without an error.

**Cost.** Such files need the option once. Shards are not compared with each other; see [WRONG-162](WRONG-162-unseen-decimal-ids.md).

**Test.** `test_decimal_id_is_one_node_in_parquet_and_csv` in `tests/peers/warehouse/test_parquet_conventions.py`.
