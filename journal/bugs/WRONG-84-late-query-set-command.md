# WRONG-84: a late copy of `query-set put` replaced a newer set

**Found by** model testers of the clients and of recorded histories.

**How it showed.** The command failed over from a paused gateway, and a second one stored version 2. The gateway resumed, and checkouts ran version 1.

**Cause.** The update had no condition. A comment said that the command is not repeated, but `send_request` tries the next URL after a timeout.

**Fix.** Each set is a subject of [the commands' conditions](../design/command-conditions.md). A request without parameters is protected if its client has closed the connection.

**Cost.** One more request, and one metadata record for each set name.

**Tests.** `LateCopyTest` for `/v1/query-sets/*`, and `test_abandoned_request_without_a_condition_is_refused`.

**Second fix.** A model tester of the fix found two waits that a request without `command_epoch` could outlast unnoticed: a source's lookup of its topic, and a starting gateway's wait for its first epoch.
If the client has closed its connection, the command now counts as sent before that wait. `test_source_whose_client_left_during_the_lookup_is_refused` and `test_starting_gateway_refuses_an_abandoned_request` show it.

**Open, and not tried.** During an upgrade, a late copy can follow a command that a gateway of 0.3.0 has run, since that records none. `tests/upgrade/test_commands.py` has the expected failure.
