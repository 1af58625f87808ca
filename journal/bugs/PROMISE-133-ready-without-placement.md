# PROMISE-133: a storage node was ready before it knew its partitions

**Found by** a review of the readiness probes, before their release. A node with an empty disk, all of whose replicas had come by moves, answered `/readyz` with 200 and stayed ready while it copied them.
A rolling restart could then have stopped the next failure domain too early.

**Cause.** Readiness required all replicas to serve, and the configuration assigns such a node none.

**Fix.** A node without replicas is ready only once it has read the log up to the closed epoch.

**Test.** `test_empty_disk_is_not_ready_although_the_configuration_assigns_no_replica`.
