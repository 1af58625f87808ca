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

**Still open.** If the old log also predates the move, half of its placement is behind it, and the other replica and the move's target are down, the old
log leads (`tests/known_bugs/test_unknown_move.py`). With old instead of empty sequencer disks, the running nodes see exactly what they see after a harmless
reboot in which one host and a spare stay down. Waiting for every replica would stop that cluster too. Empty disks could be told apart, but a
vote does not say that its log is empty; that was not built.
A member also forgets that a replica was empty when the member restarts, and a server that waits for memory counts without its hash.

**Cost.** See CRASH-55. An election that a refilled replica completed now waits for the replica that is down.
