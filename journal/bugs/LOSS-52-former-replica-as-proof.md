# LOSS-52: a former replica counted as proof in a doubtful election

**Found by** a model tester of the fix of LOSS-29. With two of five sequencer disks empty, two behind and one down, a former replica and a
lagging one let an old log lead, and 1,000 acknowledged events were replaced.

**Cause.** `CampaignGuard` took only the number of replicas from the catalog, and counted every subscriber. It also compared epoch numbers
only, which a deposed leader's uncommitted entries can have too.

**Fix.** Only the replicas of the placement at the log's end count. A server whose position has another chain hash than the log is ahead of it.
A server outside that placement that is ahead prevents the election, since the missing entries may have made it a replica. A replica that was
empty stays empty for the count when it is refilled from a lagging peer.

**Failed attempt.** Counting a server from its first report let the election finish before its subscription, which has the hash, arrived.
It now counts once that has arrived, or after 3 s.

**Tests.** `RebootTest` in `src/sequencer/log/replica_census_test.cc`.

**Second fix: lost logs.** The old log still led if it predated the move, half of its placement was behind it, and the other replica and the move's
target were down. No rule on the old placement can see that, so the rule is now on the votes.

- A vote says that its member has lost its log: it started on an empty or corrupt disk, or on one behind its restart record, and has not rejoined.
  The file `log_lost` keeps that through restarts. The flag takes a byte of `VoteReply` in which 0.2.0 repeats a byte of the request that nobody reads, so
  mixed groups need no new message.
- If such members and the absent ones are a majority, they alone may have committed entries, so the election needs all members. If they are a
  majority by themselves, it also needs every storage server of the log's topology, with none ahead. A trusted candidate is exempt.
- A member without a leader does not serve a subscription from epoch 0. An empty replica thus stays empty, and no member has to remember that it was.
- A storage server sends its position every second, so from cluster version 3 on an intact replica never counts without its hash.

**Tests.** `LostLogTest` in `src/sequencer/log/lost_log_test.cc`, `ReplicaDoesNotCountWithoutItsChainHash`, and `tests/cluster/membership/test_lost_logs.py`, which
elects the old log without the fix.

**Still open.** Two disks that are old instead of empty, after a reboot (`tests/known_bugs/test_unknown_move.py`). Take the history in which the move
never happened: all hosts lose power when the copies are made, and one sequencer, one replica and the spare stay down. Every running node has the same
bytes as in the harmful history, and a minority of each group is down, so the guarantees demand a leader. The same holds if most logs are lost, and
every storage server that the remaining log knows is behind it. Likewise, a replica whose refill began under a leader and was interrupted counts as one that lags.

**Cost.** See CRASH-55. An election that a refilled replica completed now waits for the replica that is down. With two lost logs of five, the fifth member must run. With two of three,
every storage node must run, or the third member be trusted. The status names these remedies.
