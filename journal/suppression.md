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

A restore appends the deadlines to the log after its bulk load. At first only the gateways refused producers until its completion.
A request that had passed one before the restore began, and waited at the leader, was admitted after the bulk commit. The leader
now checks too.

## Split hubs

The slicer tells the owner of a split hub once per epoch that an edge creates the hub. If that edge is suppressed through
its other endpoint, a deleted hub returned without edges. The slicer cannot know, and forwarding the first few edges is
inexact. So `Catalog::has_suppressions` becomes true with the first suppression, and from then on the owner gets each of the
hub's edges, which it only decodes and tests. Clusters without suppression route as before.

## What still depends on order

A suppressed upsert is a no-op, so an edge creates its other endpoint only if it precedes the delete. That endpoint has no
properties and no edges. The first version of the interleaving test failed on it, and now upserts every node first.
`delete_edge` and a `delete_node` without `suppress_for` do not commute with upserts either.

The count is a metric of each replica, and exactly one partition counts an event. It restarts with the process.
