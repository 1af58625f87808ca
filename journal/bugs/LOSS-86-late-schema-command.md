# LOSS-86: a late copy of a schema change dropped later data

**Found by** model testers of the clients and of recorded histories. The journal's own limits predicted it (R38).

**How it showed.** `schema --allow-data-loss` failed over from a paused gateway. A second command added an edge type, and 1,000 edges were acknowledged. The gateway resumed and dropped the type.

**Cause.** The consent did not say which schema it was given for. The leader's cache of replies covered only the copies of one gateway in one term.

**Fix.** [Every command has an id and its client's epoch](../design/command-conditions.md), which the leader checks. That entry has the options. A change that deletes data is refused without the epoch.
`import --from` reads its epoch before it finds the schema empty.

**Cost.** An HTTP client must add `command_epoch` to such a change. The condition needs cluster version 5.

**Tests.** `LateCopyTest` for `PUT /v1/schema`, `CommandTest.OnlyALossOfDataRequiresAnEpoch` and `test_retry_of_the_command_line_keeps_later_data`.

**Second fix.** A model tester of the fix read an epoch, added an edge type through the last gateway of 0.3.0, and finished the upgrade. The prepared change then dropped the type, because the history lacks that
gateway's commands. A change that deletes data now compares the schema with that of its epoch at every cluster version, and is refused if the catalog has changed and the epoch is no longer retained.
`test_epoch_from_before_the_upgrade_permits_no_later_loss` shows it.

**The recorded histories.** Their schema client begins its first change during a restore, and repeated that command without end after the restore had refused it.
It now sends a new command, as the error advises. The checker accepts that conflict once, with its code, and only for a schema command that began before a restore ended.
Its first version accepted the text in any record and at any time; `tests/history/test_restore_conflict.py` has those cases.
