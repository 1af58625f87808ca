# R27: whoever has a backup can test whether a suppressed id existed

**Found by** a model's review of the project's records. **Open: no fix keeps today's restore.**

**Cause.** A deadline's key is an `int` id itself, or the SipHash of a string id under a fixed key ([design](../design/suppression.md)).

**Why a random key does not help.** A restore needs nothing but the backup, and the restored cluster must refuse an upsert of a suppressed id. So the holder of a backup can
restore it and upsert each guess, whatever the encoding. A key for each cluster would have to be in the backup, and in every data directory.

**What would.** A secret that the operator keeps apart from backups and data directories, and without which a restore loses the suppressions or fails. That is a new
duty for operators, and breaks the documented restore. Existing suppressions could stay valid, since the secret can be applied to today's key instead of the id.

**Test.** `test_backup_does_not_confirm_an_erased_id`, an expected failure, makes that guess.
