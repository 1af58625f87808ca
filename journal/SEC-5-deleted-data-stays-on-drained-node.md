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

Still open: the `int` id of a split hub stays in the catalog after its delete, and so in every
snapshot and checkpoint. Removing it needs a way to undo a split.

## Tests

`test_drained_node_erases_its_wal` and `test_retention_beyond_the_erasure_bound_is_refused` in
`tests/cluster/test_resource_limits.py`. Both fail with 0.2.0.

## Cost

A cluster with `retention_ms` above 6 hours must raise `erasure_delay_ms` before the upgrade.
