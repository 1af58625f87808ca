# SEC-13: a deleted hub was split again, so its id stayed in the files (partly open)

**Found by.** A CI run under ThreadSanitizer, in which `test_id_of_deleted_hub_leaves_all_files` failed. The leader's log showed a split after the last delete.

**Cause.** A replica deletes a split node at the start of the epoch (SEC-5). The delete record then found no live node, and kept the node's update statistics.
If the hub had been updated since the last report, the next report named it as a candidate, and the catalog held its id again.

**Fix.** The delete at the start of the epoch discards those statistics too.

**Still open.** A model tester of the fix showed that a replica that was paused while the hub grew reports it after the delete (4 of 4 runs). Without a fault, 3 of 142 hubs that were deleted
just after they passed the threshold were split too. A second delete erases the id. The report would need the replica's epoch, which changes a message; that was not built.
`tests/known_bugs/test_deleted_hub.py` is the expected failure.

**Cost.** None.

**Test.** `test_updates_before_a_delete_do_not_split_the_hub_again` in `tests/cluster/test_hub_split.py`.
