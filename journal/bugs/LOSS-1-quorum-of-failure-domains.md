# LOSS-1: one host's disk held two sequencers

**Found by** a model tester of the core. From 20 partitions, `config generate` put five sequencers on three
hosts. With host B down, A and C acknowledged an event. A lost its disk, and A's two empty members and B's two
stale ones elected a leader without the event.

**Cause.** Any four of five members were a quorum. That assumes that members lose their disks one at a time.

**Fix.** `has_quorum` discounts all recovering members of one failure domain instead of one member. A quorum
must also span two hosts (PROMISE-23), since otherwise one host with most of the members (2 and 1, or 3, 1 and 1) could
commit alone and forget. All voters are always a quorum. The rule needs no new format, so a running cluster with
the old layout is safe once its sequencers are upgraded. The generator now chooses five sequencers only for five hosts.

**Rejected.** Changing only the generator leaves existing clusters exposed. Grouping members only by the host in
their address fails for containers on one machine, and joins all members of a local cluster.

**Test.** `test_host_with_two_sequencers_loses_its_disk` in `tests/cluster/membership/test_identity.py` fails with 0.2.0. The simulation
pairs five sequencers in half of its runs and erases a whole domain. With the domain rule removed (and the check of CRASH-27's
record weakened, which the simulation does not use), 2 of 1,500 seeds fail; with it, none.

**Cost.** Five members in three domains need all five after a reboot of all, not four. Three members on two
hosts stop writing while the lone member is down. The generator therefore plans [six voters](../design/six-voters.md) for three domains.
