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

**Failed attempts.** Both were built, and neither was kept.

- The leader replaced the empty cluster's schema during the restore. Without indexes the graph was right. With indexed properties on two swapped labels, the restore
  succeeded and a query returned null for a property that has a value. Replicas keep state by label and property id, on the premise that a schema only grows. A fix
  must also refuse batches that were encoded under the old schema, which needs a catalog version in every batch. A refusal is safer than either risk.
- The planner added each node variable's `id` to the tie-breakers. That fixed `RETURN b ORDER BY b.y LIMIT 3`, but not `ORDER BY b`, ties among edges or paths,
  or `collect(b)`. Their values hold only the keyed hash of an id, so each would need a read at every endpoint's owner before its sort.
  A new cluster with the old `id_hash_key` avoids the difference.

**Test.** `test_later_restore_has_higher_epochs` in `tests/cluster/test_backup_faults.py` fails with 0.2.0.
`tests/known_bugs/test_streams_and_restores.py` shows the refused schema.

**Cost.** None.
