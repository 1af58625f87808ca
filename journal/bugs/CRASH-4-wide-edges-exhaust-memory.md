# CRASH-4: upserts of an edge type with many properties aborted every server

**Found by** model testers of the core and of overload.

## How it showed

One request of 250,000 edges, each with only the last of 300 declared properties, ended all servers
under a limit of 1 GiB, and again at each restart.

## Cause

A block has a descriptor of 8 bytes for each column up to the last one that is set, and an undo
record has a cell for each column. Admission charged only the encoded size.

## Fix

`BatchCostEstimator` charges an edge by the declared properties of its type, and a node by its
indexes. The guard of [CRASH-1](CRASH-1-node-deletes-exhaust-memory.md) covers what was committed
anyway. If such an epoch is in the WAL, the replay stops in its middle, publishes the replicas so
that they serve the earlier epochs, and goes on when there is memory.

Data that an earlier release committed and that exceeds the limit cannot be applied under that
limit. The node starts and answers queries, but ingestion resumes only with more memory.

## Tests

In `tests/cluster/memory/test_storage_memory.py`: `test_edges_are_charged_for_their_declared_properties`
and `test_committed_epoch_that_does_not_fit_waits_while_the_node_serves`. Both fail with 0.2.0.

## Cost

The charge is an upper estimate, 24 bytes per declared property and edge. Near a memory limit, a
wide type is therefore throttled earlier, and needs smaller requests.
