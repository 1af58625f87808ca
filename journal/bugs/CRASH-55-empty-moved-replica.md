# CRASH-55: after a reboot, an empty replica that a move had placed blocked the election

**Found by** a model tester of the fix of LOSS-29, which caused it. After a storage node had been replaced, all hosts rebooted, and the new
node and another replica started on empty disks. All nodes ran, but no leader was elected.

**Cause.** `CampaignGuard` counted an empty replica only if its subscription named the partition. An empty node knows only the initial placement.

**Fix.** The guard reads the placement from the end of the member's log. `ReplicaCensus` counts a listed server that has loaded its disk
and does not report the partition as empty. It uses progress reports instead of subscriptions, and members without a leader forward them to
each other. That removes two more waits, found by reading: a server that waits for memory or copies a replica renews no subscription,
and a server with an old configuration may know only a member whose log cannot win.
After 3 s, `problems` names the partition, the nodes that are down, empty or ahead, and the remedy.

**Waits without an explanation.** A tester's lead, reproduced in `StatusNamesTheRemedyAfterADrainAndAReboot`: with one of five sequencers down, a drain leaves four voters, and after
a reboot they need all four votes. The wait is right, but the status said only that there was no leader. `describe_vote_shortage` now names the members and the remedy for
a missing quorum, for lost logs and for a small group that may have grown. A log that lacks applied epochs, and a group without any log, are in the status too.

**Waits that remain.** A partition with fewer than half of its replicas intact and another one down or still replaying its WAL gives no leader,
where 0.2.0 elected one. That replica may hold the only proof of a closed epoch. The remedies are an empty disk for it, or `trust-sequencer`
on half of the members. One trusted member of three is not enough, since its disk can be current and still lag.
At cluster version 2 nothing is forwarded.

**Tests.** `RebootTest` in `src/sequencer/log/replica_census_test.cc`, whose cases failed before, and `tests/cluster/membership/test_election_status.py`.

**Cost.** After a reboot, a member reads its log after the snapshot once more before it leads. Two new messages, from cluster version 3 on.
