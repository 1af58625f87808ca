# LOSS-96: `import --from` cleared a stored `ttl` value

**Found by** a model tester of the operator's tools. The edge then never expired.

**Cause.** An upsert had to carry the `ttl` property, so the import sent its null.

**Fix.** An `upsert_edge` with `"keep_ttl": true` may omit the property, and the import sends that through the log. Only the gateway's parser changed: storage already merged such records, as it does those of `if_exists`.

**Options.** An upsert with `if_exists` keeps the value but creates no edge. Reading the value first races with other writers and needs another role. The fingerprint and a bulk load keep the null, so that runs of 0.3.0 still match.

**Cost.** One event field. A gateway of 0.3.0 refuses it by name, so such an export needs upgraded gateways.

**Test.** `test_import_keeps_stored_values_and_backslashes` in `tests/cluster/imports/test_export.py`.
