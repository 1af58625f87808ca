# LOSS-11: an old disk forked a group that grew from one member

**Found by** a model tester of the operator's tools. After a group had grown from one sequencer to three, the
first started on a disk from before the growth, elected itself and accepted events. The storage nodes stopped.

**Cause.** The voters come from the log, and the old log names one. A group of two has the same fault.

**Fix.** If the log has fewer than three voters and one is recovering, a pre-vote also needs the grant of every
other sequencer in the configuration file. One that has a later log refuses.

A first design let these members compare logs like voters. On paper that deadlocks: a learner can hold entries that
the only voter lost in a crash, and cannot campaign itself. A learner whose own log still has the small group
therefore grants regardless of length.

**Test.** `test_disk_from_before_the_group_grew` in `tests/cluster/membership/test_identity.py` fails with 0.2.0.

**Cost and limit.** A restarted group of one or two waits for a configured sequencer that is down, or for
`trust-sequencer`.

**Second fix.** A host whose configuration file and replicas were rolled back together with its disk elected itself within milliseconds, although other members ran.
A recovering member of such a small group now listens for 1 s before it campaigns, and needs the grant of every sequencer that it hears.
`test_rolled_back_configuration_yields_to_running_members` fails without that. The second is its cost after each reboot or `cluster stop` of a group of one or two.

**Still open.** If that host hears no other sequencer and no storage node that is ahead, it leads (`tests/known_bugs/test_sequencers.py`). Everything that it can read then
equals a reboot of the cluster that never grew, which must start.
