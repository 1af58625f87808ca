# WRONG-118: a bulk `import --from` gave an unset `ttl` property a version

**Found by** a model that fixed [WRONG-105](WRONG-105-restore-invents-a-version.md), by reading. Under `latest_by`, the copy ignored a later upsert with a lower order, unlike one that came through the log.

**Cause.** A run's upsert must carry the `ttl` property, so the import sent its null, which took the order as its version.

**Fix.** The import omits the null, as through the log, and completes its records with the function of a restore.

**Cost.** The records of an export are decoded and encoded once more, which was not measured. An interrupted load of 0.3.0 with such an edge must be aborted.

**Test.** `test_import_gives_an_unset_ttl_property_no_version` in `tests/cluster/imports/test_export.py`.
