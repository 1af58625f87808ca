# LOSS-8: a move back to a former host deleted the only replica

**Found by** a model tester who followed up leads. A partition moved back to a node that still had its old replica,
and the node was killed at that moment. The leader completed the move, and the node deleted the checkpoint at its
next start.

**Cause.** The node reported a replica that had moved away as serving, and the leader accepted that report although
it predated the move.

**Fix.** The leader completes a move only if the learner is durable up to the epoch of the current catalog, so its
WAL has the catalog that assigns it. A node reports a replica as serving only if it is a replica, or a learner whose
`topology` file is synced. Each half protects against a peer of 0.2.0. LOSS-9 removes the deletion at start-up.

**Rejected.** A catalog version in the report would have needed a new message format.

**Test.** `MoveBackTest` in `src/sequencer/membership/move_back_test.cc` and
`PlacementTest.ReplicaThatHasMovedAwayIsNotReportedAsServing` each fail without their half.

**Cost.** A move waits for one more report.
