# WRONG-560, WRONG-562: a recorded key order changed the ids of another feed

**Found by** a model tester of the fix of [WRONG-462](WRONG-462-renamed-key-column.md). No release has them.

**Symptom.** Two feeds had the same headers and `--id-from`, but loaded a key column into different properties. An unchanged command of 0.3.0 stored its rows twice (WRONG-560).
Without headers, one feed got the other's key type. One command could also record two orders, after which its repeat was refused (WRONG-562).

**Cause.** The second feed was paired with the first one's `layout` record, and took its order and types.

**Fix.** The record and the pairing are removed, so WRONG-462 is open again. Its file has the rejected options.

**Tests.** `test_feeds_with_two_key_orders_keep_their_ids` and `test_headerless_feeds_keep_their_key_types` in `tests/cluster/imports/test_import_identity.py`.
