# Deletes with suppress_for

## Problem

A late upsert from another topic partition recreated a deleted node. Both halves of an edge, and every copy of a
replicated index, must agree on whether an upsert is suppressed.

## Where the deadlines are

| Option | Result |
| --- | --- |
| In the sequencers, which drop the upserts | One decision, but millions of deadlines enter every sequencer snapshot, and the log needs the original bytes for replay checks beside the decision. |
| In each partition | Every delete reaches every partition anyway, but a server would hold one copy per replica. |
| **As a column of the replicated store** | Chosen: one copy per server, and versions, checkpoints and the graph hash exist already. |

The shared store may be ahead of a partition, so a partition reads it at the previous epoch and remembers the deletes of
its own epoch. Each epoch removes a bounded number of expired deadlines in deadline order, which depends only on the log.
From the sizes of its structures, a deadline takes 65 to 76 bytes on each server.

A backup must carry the deadlines into a cluster with another id hash key. Keeping the id's text would retain exactly
what an erasure request deletes, so a deadline's key is the id's SipHash under a fixed key. An `int` id is its own key.

## Every order gives one graph

The first design made a suppressed upsert a no-op. An edge then created its other endpoint only if it preceded the delete, and the
interleaving test had to upsert every node first. Now the edge creates that endpoint in either order, and the test has no such step.
`delete_edge` and a `delete_node` without `suppress_for` still do not commute with upserts.

A duration runs on epoch time, so a backfill and live consumption of one topic could differ. `"forever"` is the greatest deadline, and
stays out of the set that orders the others for removal.

## Split hubs

The slicer tells the owner of a split hub once per epoch that an edge creates the hub. While a suppressed edge created nothing, the
slicer could not know which edge did, so the owner got every edge of the hub: the load that a split exists to avoid. Now only the hub's
own deadline matters, and the first edge suffices again. With `Catalog::has_suppressions` the owner gets that edge instead of a derived
`upsert_node`, which it would count as a second suppressed event.

## The count in a reply

| Option | Result |
| --- | --- |
| Replicas report counts with their progress | A slice has no batch boundaries, and reports may be lost. |
| The gateway asks every partition | 60 sub-requests for each request. |
| The gateway reads the deadlines at the batch's epoch | Counts an upsert that preceded another stream's delete in that epoch. |
| **The leader reports its epoch's deletes, and one replica the earlier ones** | Chosen; the others were not built. |

The leader lists the upserts that an earlier delete of the same epoch suppresses. For the others, the gateway sends their keys to any
replica, which tests them at the previous epoch. A cluster without suppressions does neither. The count never fails an acknowledgement.

## Admission

A deadline is charged like a replicated value. The deadlines of a restore add data, so they may not use the reserve for deletes.

## Tests

`PartitionModelTest` compares the graph and the sum of all partitions' counts with a reference graph, across splits, merges and restarts.
