# PROMISE-170: `import --from` refused a valid export

**Found by** a model tester of the fixes. An edge had neither its `ttl` property nor the property by which that is `latest_by`, because it was written before the `ttl` was added, or with `keep_ttl`. The import failed with "the cell must not be empty, because another column is latest_by this one", under every option.

**Cause.** The validation pass writes a null for an unset `ttl` property, so that the files' fingerprint equals that of release 0.3.0. It then demanded an order for that null, which no load sends.

**Fix.** Validation omits the null if its order is null too. Release 0.3.0 refused such a row, so no stored fingerprint changes. A bulk load adds the null with a null version, and the check of a run's rows accepts that without an order. No event can name a version.

**Options.** Omitting every such null in validation would change the fingerprint, so a repeated import of 0.3.0 would add to its sums again.

**Cost.** A node of 0.3.0 refuses such a row in a bulk load, so that import needs an upgraded cluster.

**Test.** `test_import_gives_an_unset_ttl_property_no_version` in `tests/cluster/imports/test_export.py`.
