# LOSS-97: the `backup` of 0.2.1 omitted the query sets of a newer cluster

**Found by** a model tester of the operator's tools, once. It repeated with a build of 0.2.1 against 0.3.0: the command succeeded, the backup verified, and the restored cluster lacked the query set.

**Cause.** That command discards every metadata key outside `source/`, also the request times that keep a checkout from being applied twice. No command checked whether the cluster is newer than itself.

**Fix.** A page with such a key has its schema in format 4, which 0.2.1 refuses and 0.3.0 reads. From now on, `backup` and `export` refuse a cluster version above their own.

**Options.** The requests of 0.2.1 and 0.3.0 have the same form. A required parameter would have given a clearer message, but would also have refused 0.3.0.

**Cost.** None for later commands. A gateway of 0.3.0 still serves the old command.

**Test.** `test_page_with_a_query_set_is_unreadable_for_release_0_2_1` in `tests/cluster/backup/test_restored_contents.py`. The commands of 0.2.1 and 0.3.0 were run against the fix by hand.
