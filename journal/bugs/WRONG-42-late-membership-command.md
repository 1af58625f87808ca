# WRONG-42: an abandoned `nodes` command ran later

**Found by** following LOSS-32 to the other commands.

**How it showed.** `nodes drain` failed over from a paused gateway, and `nodes add` cancelled the drain. The gateway resumed and drained the node again.

**Cause.** The command line repeats a request at the next gateway, and the first copy stays in the socket.

**Fix.** The listing has the catalog's version, and the command line sends it as `if_version`. A gateway compares it with the catalog that a quorum
confirms after the request's arrival. On a conflict the command line repeats the change, which is idempotent.

**Test.** `test_abandoned_command_does_not_undo_a_later_one`.

**Cost and limit.** One more request for each change. It applies from cluster version 3. The gateway checks, not the leader, so a command that the network
delays between the two is not covered.
