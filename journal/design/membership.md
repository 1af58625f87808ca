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
that is exactly an empty node; with several, a rebuild spreads over the emptier nodes and never overloads one.

## Wrong guess

The configuration file was to stay as it was at creation, with later nodes known only from the log. Then a gateway that
restarts after all initial sequencers have been replaced knows no live one. A node now starts from the file's current list
(`initial = false`, `removed = true`), and the first log entry holds the whole catalog, so that the log does not depend on any
file. `test_replace_every_storage_node_and_sequencer` replaces every node and then kills all processes.

## Not done

Rebalancing counts replicas, not bytes or load. Partitions are not split.
