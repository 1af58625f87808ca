# PROMISE-40: a changed failure domain kept every node from starting

**Found by** a model tester of the operator's tools, who followed `docs/membership.md` and moved a storage node into an existing zone.

**Cause.** Each start checked the placement at creation, which never changes, against the current failure domains.

**Fix.** Only `init`, `config generate` and the creation of a local cluster make that check. Every start still refuses one node twice in a partition.

**Test.** `ClusterConfigTest.OnlyANewClusterNeedsReplicasInDistinctDomains` takes over the case of `RefusesInvalidFilesWithTheCause` that asserted the
refusal of such a file. **Cost.** None.
