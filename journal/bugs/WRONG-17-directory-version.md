# WRONG-17: release 0.1.0 started on a newer WAL

**Found by** a model tester of the operator's tools. After an incomplete upgrade and a rollback, 0.1.0 skipped the index changes in
newer WAL records, and counted 48 of 200 accounts.

**Cause.** The records changed without a version.

**Fix.** Both earlier releases check the version in `identity` before they touch anything. A node raises it to 3 before it accepts epochs of a
cluster at version 1, and when it gets the log's id at version 3. At cluster version 2 it stays 1, for a rollback to 0.2.0.

**Failed attempt.** The first fix took a missing ballast file for data of 0.1.0; see PROMISE-25.

**Tests.** `test_earlier_releases_refuse_directories_that_they_would_misread` fails with 0.2.0.
`test_partial_upgrade_permits_only_a_safe_rollback` covers both release fixtures.

**Limit.** Directories that only 0.2.0 has written still open in 0.1.0.
