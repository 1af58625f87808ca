# PROMISE-76: a backup's sources did not fit a cluster with the same limits

**Found by** a model fixer, from a lead of a model tester. Four definitions of 200 KB could not be restored with `max_request_bytes` of 300,000, or with
`max_metadata_bytes` of 1 MiB, although a cluster with that limit had accepted them.

**Cause.** Pages of source metadata were never divided, and the completion carried all definitions again. The leader also counted a value that replaces
another as wholly new, so the completion, and a resumed page, needed their size twice.

**Fix.** A page is halved until it fits. The completion omits definitions that the metadata has. The leader counts only the growth of a value.

**Limit.** One entry, such as a quarantined message of up to 1 MiB, is not divided. If it exceeds a lowered `max_request_bytes`, the error names that setting, and the restore resumes once it is raised.

**Test.** Both cases of `test_many_large_definitions_fit_the_limits_of_their_cluster` in `tests/cluster/kafka/test_kafka_backup.py` failed before.

**Cost.** None.
