# WRONG-84: a late copy of `query-set put` replaced a newer set

**Found by** model testers of the clients and of recorded histories.

**How it showed.** The command failed over from a paused gateway, and a second one stored version 2. The gateway resumed, and checkouts ran version 1.

**Cause.** The update had no condition. A comment said that the command is not repeated, but `send_request` tries the next URL after a timeout.

**Fix.** Each set is a subject of [the commands' conditions](../design/command-conditions.md). A request without parameters is protected if its client has closed the connection.

**Cost.** One more request, and one metadata record for each set name.

**Tests.** `LateCopyTest` for `/v1/query-sets/*`, and `test_abandoned_request_without_a_condition_is_refused`.

**Second fix.** A model tester of the fix found two waits that a request without `command_epoch` could outlast unnoticed: a source's lookup of its topic, and a starting gateway's wait for its first epoch.
If the client has closed its connection, the command now counts as sent before that wait. `test_source_whose_client_left_during_the_lookup_is_refused` and `test_starting_gateway_refuses_an_abandoned_request` show it.

**Third fix.** During an upgrade, a late copy could follow a command that a gateway of 0.3.0 had run, since that records none. An upgraded gateway now infers such commands from its feed: a change of a query set, the schema, the nodes or a load.
It refuses a `command_epoch` for these subjects from before the epochs that it has received, if the cluster had version 4 then. So a command that fails over to a gateway which has just restarted may have to be sent again.
`test_late_commands_yield_to_those_of_a_gateway_of_the_last_release` shows it.

**Fourth fix.** A leader of 0.3.0 does not record the completion of a restore, which counts as a change of every subject. An upgraded gateway now infers it from the position of the completion stream.
`CompletionOfARestoreChangesEverySubject` shows it.

**Fifth fix.** The begin and the cancellation of a restore are inferred from the keys of its runs. Below version 5 an incomplete restore refuses the history's update, so a gateway cannot tell a repetition from a late copy, and refuses both.
`restore` then sends its command again with a new epoch; `restore --abort` [reads the status](PROMISE-531-abort-fails-after-a-lost-reply.md). `test_late_cancellation_yields_to_a_restore_through_the_last_release` shows it.

**Open.** A command of a gateway of 0.3.0 that changes nothing leaves no trace in the log, so no upgraded node can know of it; `tests/upgrade/test_commands.py` has the expected failure.
A copy that has passed its gateway's check before the other command is not refused either, because only the leader can refuse it. A leader of 0.3.0 takes no condition on a schema, and one key as that of a metadata update.
A query set would need two: its history, for a command of an upgraded gateway that changes nothing, and its value, for one of a gateway of 0.3.0. This case has no test.
