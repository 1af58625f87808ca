# WRONG-106: a schema change or a restore silently disabled a stored query

**Found by** a model tester who followed the manual.

**How it showed.** After `Device.risk` was dropped, a feature that read it through an unlabelled endpoint was always 0. After a restore of an older schema, a set of the target failed in every checkout.

**Cause.** The guard only asked whether the query still compiles, and the binder makes a property null if only inference rules it out. A restore sets the schema through its bulk load, which had no guard.

**Fix.** The binder lists the reads that are always null. A change is refused if it adds one, or leaves a pattern that no label or edge type can match, which a dropped edge type did in the same way.
The registration of a restore runs the same check on the sets that its backup does not replace. Removing those sets instead would have lost the user's definitions.

**Cost.** A schema change compiles each stored query twice. The check of a restore needs cluster version 5. A property whose name is computed at run time is not checked.

**Tests.** `CommandTest.ChangeThatDisablesAStoredQueryIsRefused` and `test_restore_keeps_the_query_sets_of_its_target_valid`.
