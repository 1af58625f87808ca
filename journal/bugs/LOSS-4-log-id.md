# LOSS-4: survivors of a re-created cluster joined the new one

**Found by** model testers of the operator's tools and of the leads. After a cluster was created again from the same
configuration, an old sequencer overwrote the new log, a surviving gateway reported lost events as saved, and an old
storage node answered with old rows.

**Cause.** Peers and directories were compared only by a hash of the configuration.

**Fix.** The first entry holds a random log id; an upgraded cluster gets one at cluster version 3. Each directory
stores it, and servers send it on each connection before any other message (`src/transport/log_binding.h`). Different ids close
the connection, and a node stops once most sequencers differ from it. A directory with data but no id is from an older
release, so it cannot join a log that had an id from its first entry. A node without an id accepts only consensus messages
from a peer with one, because a group may need an empty member's vote before it can confirm the id.

**Failed attempt.** At first an empty node took the id from any sequencer that had a leader. The test of surviving processes
failed: a survivor still believed in a leader a few hundred milliseconds after the others were erased, and the new sequencers took the
old id. Now the sequencer's commit index must have advanced since the connection was opened.

A model tester then noted that `lost+found` on a new volume counted as data without an id. It is now ignored
(`test_new_file_system_counts_as_empty`).

**Tests.** `test_disks_of_an_earlier_cluster_are_refused` and `test_processes_that_outlive_their_cluster_stop` in
`tests/cluster/membership/test_identity.py` fail with 0.2.0.

**Cost and limit.** One new file per directory and one frame per connection. A node with an empty directory waits for the next
commit, and the leader sends each other server one small message a second. Two logs that both began before cluster
version 3 are told apart only once both have reached it.
