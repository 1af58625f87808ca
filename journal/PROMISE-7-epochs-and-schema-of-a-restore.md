# PROMISE-7: a later restore had lower epochs

**Found by** model testers of the operator's tools and of users' reports. A bookmark from an earlier restore timed
out for good instead of expiring. They also found that `restore` refuses a schema that differs only in order, and
that ties in `ORDER BY` change.

**Cause.** The first epoch was the backup's plus 2^40 plus its age, which is higher for an older backup.

**Fix.** The first epoch is the clock in microseconds plus 2^44, whichever backup is loaded. The old formula applies
only if the clock contradicts the backup. **What remains:** a reordered schema is still refused, now with its cause
named. Ties follow `id_hash_key`, which Cypher allows and the manual now says.

**Rejected.** Renumbering the backup's records would make true replays conflict, because event hashes cover the ids.
Replacing the empty cluster's schema would let a gateway with the old one encode events under wrong ids.

**Test.** `test_later_restore_has_higher_epochs` in `tests/cluster/test_backup_faults.py` fails with 0.2.0.
`tests/known_bugs/test_streams_and_restores.py` shows the refused schema.

**Cost.** None.
