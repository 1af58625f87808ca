# WRONG-105: a restored cluster ignored an upsert that the original applied

**Found by** a model tester of the operator's tools, with random schema histories.

**Cause.** A restore adds a null for an unset `ttl` property. Under `latest_by`, that null took the order property as its version, and won against later upserts with a lower order.

**Fix.** The added null comes with a null version, unless the backup has one. The merger stores the lowest version for it, against which every upsert has the same result as against an unset property.

**Options.** Omitting the null would need a change of the gateways, and would change the runs of every backup with an unset `ttl`.

**Cost.** The records of such edges differ from those of 0.3.0, so an interrupted restore of them must be finished by the release that began it, or aborted. A cluster that was restored earlier keeps the invented versions.

**Test.** `test_unset_ttl_property_gets_no_version` in `tests/cluster/backup/test_restored_contents.py`.
