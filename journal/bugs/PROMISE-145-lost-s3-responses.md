# PROMISE-145: one lost S3 response failed a backup, and a failed export kept its files

**Found by** a model tester of the operator's tools, with a mock of S3.

**Cause.** The repetition of a completed `CompleteMultipartUpload` may get `NoSuchUpload`, which counted as a failure. An export wrote its manifest outside the scope that cleans up.

**Fix.** After `NoSuchUpload`, an object of the upload's size counts as complete; the writer holds the lock of a prefix without that key. The manifest is written inside that scope, and deleted first.

**Cost.** One more request in each case.

**Tests.** `test_unknown_upload_succeeds_only_if_its_object_is_complete` and `test_export_whose_manifest_fails_removes_its_files` in `tests/peers/warehouse/test_s3.py`.
