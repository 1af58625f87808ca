# PROMISE-23: with sequencers in two zones, one dead member stopped writes

**Found by** a model tester of the fix of LOSS-1, which caused it by demanding two failure domains for each quorum. The override did not help.

**Fix.** A quorum needs two hosts instead; members share a host if both their domain and the host in their address are equal. `trust-sequencer` waives that
until another host is back. Reading the rule again also showed that a group within one domain ignored shared hosts, which it now counts.

**Rejected.** Dropping the rule for groups in two domains brings back LOSS-1 for three members on two hosts.

**Tests.** `ColocatedMembersTest`, and `test_one_host_is_a_quorum_only_with_the_override`.

**Cost.** With three members on two hosts, writes still stop while the lone one is down. A zone with a majority of the members must not lose all its disks at once.
