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

**Test.** `test_later_restore_has_higher_epochs` in `tests/cluster/backup/test_backup_faults.py` fails with 0.2.0.

**Cost.** None.

## Closure: the bulk load carries the schema

From cluster version 4 on, a restore replaces any schema of an empty cluster. Two later changes removed the obstacles above:
the commit of a bulk load replaces every replica by a newly built one, and every batch names the catalog of its encoding.

| Where the schema changes | Result |
| --- | --- |
| In an epoch before the load | Every table, index and replicated column of a live replica needs a reset path, for this one case. Not built. |
| In the load's first epoch, ignored by the old replicas | Their checkpoints would hold another catalog than the log under the same version. Not built. |
| **In the commit epoch** | Chosen. The load's state holds the schema, and runs and builds use it. No graph ever sees both schemas, and an abort leaves the cluster's own. |

A batch of an earlier catalog can be well-formed under the new one and mean other labels, so the leader refuses it without decoding it.
Definitions that only the cluster had are lost, which a note reports. Merging them in was rejected: a `PUT` afterwards does that under the usual rules.

The order of tied nodes with string ids still differs after a restore; `tests/known_bugs/test_tie_order.py` is its expected failure.

**Tests.** `test_restore_replaces_the_schema_of_an_empty_cluster` has the swapped labels with indexes that broke the first
attempt. `LeaderLoadsTest.ReplacedSchemaRefusesBatchesOfEarlierCatalogs` has the lagging gateway.
