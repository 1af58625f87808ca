# WRONG-84: a late copy of `query-set put` replaced a newer set

**Found by** model testers of the clients and of recorded histories.

**How it showed.** The command failed over from a paused gateway, and a second one stored version 2. The gateway resumed, and checkouts ran version 1.

**Cause.** The update had no condition. A comment said that the command is not repeated, but `send_request` tries the next URL after a timeout.

**Fix.** Each set is a subject of [the commands' conditions](../design/command-conditions.md). A request without parameters is protected if its client has closed the connection.

**Cost.** One more request, and one metadata record for each set name.

**Tests.** `LateCopyTest` for `/v1/query-sets/*`, and `test_abandoned_request_without_a_condition_is_refused`.
