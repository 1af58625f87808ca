# SEC-13: a deleted hub was split again, so its id stayed in the files

**Found by.** A CI run under ThreadSanitizer, in which `test_id_of_deleted_hub_leaves_all_files` failed. The leader's log showed a split after the last delete.

**Cause.** A replica deletes a split node at the start of the epoch (SEC-5). The delete record then found no live node, and kept the node's update statistics.
If the hub had been updated since the last report, the next report named it as a candidate, and the catalog held its id again.

**Fix.** The delete at the start of the epoch discards those statistics too.

**What that left open in 0.2.1.** A model tester of the fix showed that a replica that was paused while the hub grew reports it after the delete (4 of 4 runs). Without a fault, 3 of 142 hubs that were deleted
just after they passed the threshold were split too.

**Second fix.** A report carries the replica's applied epoch, and the leader ignores it if the node may have been deleted later.

| Record of the deletes | Verdict |
| --- | --- |
| A set of recent keys | Its memory grows with the rate of deletes, and it needs an expiry. |
| Only those of reported nodes, with a second report as confirmation | A hub that is loaded in one batch is reported once, and would never be split. |
| The last epoch of a delete for each of 65,536 hash slots | Chosen. A new leader fills them with its first epoch. |

**Cost.** 512 KiB on the leader. A collision ignores one report, and the hub's next update causes another. A report of 0.2.1 has no epoch,
so a leader of this release starts no split below cluster version 4.

**Tests.** `test_updates_before_a_delete_do_not_split_the_hub_again` in `tests/cluster/test_hub_split.py`, and `HubTuningTest.IgnoresReportsFromBeforeADelete*`.
