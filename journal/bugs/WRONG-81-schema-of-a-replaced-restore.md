# WRONG-81: a replaced restore changed the schema of the restored cluster

**Found by** [the simulation](../design/simulated-sources-and-restores.md), in 2 of the first 850 seeds with a source and a restore.

**Cause.** `restore` gave an empty cluster its schema with an ordinary `PUT /v1/schema`. Once a restore of another backup had replaced it, that request got `UNAVAILABLE` and was retried.
It succeeded after the other restore's completion, so the graph of one backup had the schema of the other.

**Fix.** From cluster version 4, only the start of the bulk load sets the schema, and the leader accepts that only for the recorded restore.

Below version 4 there is no bulk load, and a leader of 0.2.1 has no conditional schema change, so `restore` refuses such a cluster (`test_restore_refuses_version_3`).

**Test.** `test_replaced_restore_leaves_the_schema_unchanged` fails without the fix.
