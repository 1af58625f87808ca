# CRASH-75: edge updates that widen whole blocks pass the throttle

Found by a model tester of the core.

## How it showed

Under an `RLIMIT_DATA` of 512 MiB, 3 million edges had 16 `float` properties of 0.0. Requests of 5,000 updates gave
random edges real values. After 20,000 accepted updates, the next epoch waited on all three storage nodes. Closing
stopped for good, and deletes were refused.

After a restart with the same limit, the storage nodes wait in their replay and count as loading, so the sequencers elect
no leader. A restart with 2 GiB applied all 20,000 updates and acknowledged a delete within 7 s.

## Cause

A column of an edge block has the bit width of its range, so one upsert can add 128 × 8 bytes per property to each of
two blocks. `BatchCostEstimator::estimate_cost` charges 12 bytes per property and half. Checkpoints hold the blocks as
they are, and the disk charge has the same gap: a node with a disk of 192 MiB accepted updates that add about 200 MB.

## Attempts

| Approach | Result |
| --- | --- |
| Charge every upsert for two whole blocks | Rejected by calculation. The leader cannot tell an insert from an update, so 20,000 new edges with 16 floats would need over 600 MB of room. |
| Split a block instead of widening it | Rejected by calculation. Two more blocks and their ranges take about three times the charge, and the sweep merges them again. |
| Charge by reported ranges | Built, and rejected after a test. |

In the last approach, each storage node sends the sequencers every edge type's row count, row bytes and column ranges.
With the ranges of a batch, they bound the width of a row. The leader charges two blocks of such rows per upsert, to memory
and disk, but at most the growth of all stored rows to that width. That limit also applies to the sum over batches.

It throttled the widening updates for memory and for disk space, and admitted small updates, deletes and requests of 20,000
new edges. It passed the existing tests, but a model tester showed that it did more harm than the bug. If a few edges have
many optional properties, every upsert of their type is charged for all of them. `restore` of 3 million edges and `import`
of 6 million then failed with over 85% of the memory free. It also missed rows that were accepted while the storage nodes
were paused. Charging only the columns that a batch sets, and counting the unreported rows, was not tried.

## Fix

The second approach, applied only when a server has no spare space: see [the design](../design/capacity.md#widening).

## Cost

An edge upsert is charged about three times as much, and more with a wide id or many unset properties.

## Tests

`src/graph/adjacency/widening_test.cc` compares partitions with and without an allowance. `tests/cluster/memory/test_edge_widening.py` fails without the fix.
