# SEC-13: a deleted hub was split again, so its id stayed in the files

**Found by.** A CI run under ThreadSanitizer, in which `test_id_of_deleted_hub_leaves_all_files` failed. The leader's log showed a split after the last delete.

**Cause.** A replica deletes a split node at the start of the epoch (SEC-5). The delete record then found no live node, and kept the node's update statistics.
If the hub had been updated since the last report, the next report named it as a candidate, and the catalog held its id again.

**Fix.** The delete at the start of the epoch discards those statistics too. A report that is already on its way to the leader remains a limit; see SEC-5.

**Cost.** None.

**Test.** `test_updates_before_a_delete_do_not_split_the_hub_again` in `tests/cluster/test_hub_split.py`.
