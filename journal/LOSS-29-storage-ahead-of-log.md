# LOSS-29: two old sequencer disks, or the override, replaced acknowledged epochs

**Found in** the project's records, by reading; reproduced in the simulator. With two of five disks empty and two behind, or with
`trust-sequencer` on an old disk, a leader without the acknowledged epochs was elected, although a member that was down had them.

**Cause.** The storage nodes' positions prove what is committed, and elections ignored them.

**Fix.** `CampaignGuard` keeps a member from winning a pre-vote while two storage servers (one, with one replica) subscribe after
an epoch that its log lacks. For 600 ms per voter after its start, a member needs all votes, so that the subscriptions can arrive.
400 ms per voter was too short: the test's storage servers need 500 ms to move on.

**Tests.** `CampaignGuardTest` in `src/sequencer/quorum_recovery_test.cc`; both fail without the guard.

**Still open.** If no sequencer has the epochs, they are lost: the log cannot be rebuilt from the replicas, which hold neither
stream positions nor hashes. The guard does not help if the storage nodes are down, or if all voters answer before any subscription arrives.
Files are still verified only when they are read.

**Cost.** A restart without all voters waits up to 1.8 s with three members and 3 s with five.
