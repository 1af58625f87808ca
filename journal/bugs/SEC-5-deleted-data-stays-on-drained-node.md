# SEC-5: deleted data stayed on a drained node

**Found by** model testers of the operator's tools, and a model review.

## How it showed

A drained storage node that kept running had a deleted value in its WAL after four times
`erasure_delay_ms`, and after a restart. Sequencers also accepted a `retention_ms` for which the
erasure bound cannot hold.

## Cause

Only a round of checkpoints trimmed the WAL, and a node without replicas starts none. The last
segment is never trimmed.

## Fix

A node that has no replica and is assigned none starts a new segment and removes all others. A
sequencer refuses to start if `retention_ms` exceeds a quarter of `erasure_delay_ms`.

The `int` id of a split hub also stayed in the catalog after its delete, and so in every snapshot
and checkpoint. A split could not be undone, but a deleted node has no edges to move back. From
cluster version 3 on, the epoch that deletes a split node has a catalog without it, so a change of
leader cannot separate the two. A catalog applies from the start of its epoch, so the replicas delete
the node there too, which no reader can observe. The old fragments stay readable until the horizon
passes, and the sweep does not judge the node's new rows by the horizon's placement.

A hub that was deleted below cluster version 3 needs a second delete. So does one whose report as a
candidate is on its way to the leader during the delete (SEC-13).

## Tests

`test_drained_node_erases_its_wal` and `test_retention_beyond_the_erasure_bound_is_refused` in
`tests/cluster/memory/test_resource_limits.py`. Both fail with 0.2.0. So does
`test_id_of_deleted_hub_leaves_all_files` in `tests/cluster/test_hub_split.py`.
`ReadsEqualReferenceGraphIfDeletesUndoSplits` compares reads of all retained epochs with a model.

## Cost

A cluster with `retention_ms` above 6 hours must raise `erasure_delay_ms` before the upgrade.
While a node is split, the leader reads the first byte of each record once more.
