# Online membership

## Problem

Operators must add, drain and replace nodes under load, and a lost replica must be rebuilt without them. A leader may
fail at any step.

## Choices

**A control loop, not a procedure.** A command only records an intent in the catalog (`is_draining`, `is_rebalancing`), and
every 200 ms the leader takes the next step from the catalog and the progress table. A new leader needs no recovery
code. Drain, replace, rebuild and rebalance are one mechanism with four ways of picking the source. A procedure driven by the
command line would have needed a journal of its own, and could not rebuild automatically.

**One swap, not three to four to three replicas.** Promoting the learner first makes the majority three of four, which with a dead
leaving replica means all live ones. The swap needs no joint majority, because replicas only copy a decided log: an
epoch after the swap closes on the new set, and so includes everything before it, and the log is trimmed by the new set's
reports. One trap: a member may have received reports for epochs that it has not applied yet, and counted them with the old
set. It recomputes the majorities whenever the catalog changes.

**Voters change one at a time,** and the new member is added before the old one is removed. Removing first would pass through
a group of two, which tolerates no old disk.

**A spare is not a declared role.** It is any node that would host no more replicas than the fullest one. With one replica per node,
that is exactly an empty node; with several, a rebuild spreads over the emptier nodes and never overloads one. [Self-repair](self-repair.md) now goes further.

## Wrong guess

The configuration file was to stay as it was at creation, with later nodes known only from the log. Then a gateway that
restarts after all initial sequencers have been replaced knows no live one. A node now starts from the file's current list
(`initial = false`, `removed = true`), and the first log entry holds the whole catalog, so that the log does not depend on any
file. `test_replace_every_storage_node_and_sequencer` replaces every node and then kills all processes.

## Not done

Rebalancing counts replicas, not bytes or load. Partitions are not split.

## Rules of a move

The target becomes a *learner* of the partition: it copies a replica's checkpoint and follows the log,
but serves no reads and counts toward no majority. Once it has caught up and has synced the new placement,
one epoch swaps it with the leaving replica. A partition therefore never has fewer replicas than before.

- The target is the live storage node with the fewest replicas, among those that put no more of the
  partition's replicas in one failure domain.
- A partition has one move at a time, a node copies one replica at a time, and the cluster runs at most
  `max_concurrent_moves`.
- Each start and end of moves keeps a copy of the schema for `retention_ms`. With a schema of 64 KiB or more in memory, new moves wait
  while those copies take a quarter of the memory that a node has above its reserve, or a sixteenth of its available memory if that is more.
  So does a request that deletes a split hub, with `THROTTLED`.
  Moves of a stalled partition do not wait.
- A move whose target is silent for 15 s is cancelled and planned again. So is one whose target cannot advance for 15 s, as on a stalled disk
  (45 s during the copy), if another node qualifies. That target is then avoided for 5 minutes.
- A node whose free disk space or memory is below its reserve is a target only while no other node qualifies.
  If it has replicas, it takes only those of nodes that are down, so a drain waits until it is above its reserves again.
- A drain is not checked against the memory or disk space of its targets. If a replica takes a majority of some partition into their
  [reserve](../../docs/resource-limits.md), upserts are throttled. Add a node, or cancel the drain and rebalance.
