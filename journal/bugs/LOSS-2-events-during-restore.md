# LOSS-2: a starting gateway acknowledged events during a restore

**Found by** model testers of the clients and of the operator's tools. A request that reached a gateway before its
first contact with the sequencers got 200 during an incomplete restore. The restore then loaded older values over
it.

**Cause.** Only the gateway tested for a restore, once, on a view that was still empty.

**Fix.** `WritePreconditions` runs in the leader, on the state that precedes the write in the log, uncommitted
writes included. It refuses every other write during a restore, a restore's start after any write, and the delayed
steps of a restore that is complete, cancelled or replaced. `GET /v1/streams/{stream}` fails during a restore,
because its 0 made producers start over.

**Rejected.** Repeating the gateway's test after it has synchronized leaves the time between the test and the
commit.

**Test.** `test_restore_with_restarts_and_live_producers_loses_nothing` in
`tests/cluster/backup/test_write_preconditions.py` fails with 0.2.0. `write_preconditions_test.cc` covers each rule, with
leader changes and both orders of a race.

**Cost.** No format changes. The rules apply once the leader is upgraded.
