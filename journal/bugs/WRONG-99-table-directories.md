# WRONG-99: deleted and uncommitted rows of tables were imported

**Found by** a model tester of the operator's tools, and by a model tester who tried faults from public reports. A Delta partition, Iceberg's `data/` and a Databricks directory gave deleted rows.

**Cause.** The reader knew three names of logs, and looked only in and below the named directory.

**Fix.** It also looks in every directory above, after resolving links, and knows Iceberg's `metadata/` and Hudi's partition marker. Databricks' commit markers are followed, because its ordinary output has them; the files of a job without a commit are refused.

**Options.** Walking up only through `COLUMN=VALUE` names would miss Delta's random prefixes and Iceberg's hashed ones. Following the tables' logs would be a feature. A single file that the user names is not checked. Databricks was not run: the layout is that of the report and of a public test of its protocol.

**Cost.** Three listings for each directory above. In S3, a prefix that the credentials may not list counts as having no log.

**Test.** `PartFilesTest.DirectoriesInsideATableAreRefused` and `CommitMarkersSelectTheFiles`.
