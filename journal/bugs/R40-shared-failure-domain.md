# R40: replicas in one failure domain were neither reported nor moved

**Found** in the limits of [PROMISE-14](PROMISE-14-changed-failure-domain.md).

**How it showed.** After an edit of `failure_domain`, two replicas of a partition shared a domain. The status was healthy, and `nodes rebalance` moved nothing.

**Cause.** The report and the repair existed only for sites.

**Fix.** `problems` counts such partitions, and a rebalance spreads replicas over failure domains with the code that spreads them over sites.

**Second fix.** A leader with an outdated file recorded the old domain again. One file cannot tell an outdated value from an edit that was undone, but a majority can.
From cluster version 5 on, each sequencer sends the others the domains and sites in which its file differs from the log, and the leader records a value that most voters have, whatever its own file says.
The status reports a file that has differed for 10 minutes. An immediate report would fail a rolling restart that waits for a healthy status.

**Cost.** A cluster with a shared domain now fails `status --check`. An edit applies only once most sequencers have restarted with it. `MemberHeadroom` has a new field while a file differs.

**Tests.** `SiteRulesTest.RebalanceSpreadsReplicasThatAnEditHasPutIntoOneFailureDomain`, `LocationVotesTest` and `tests/cluster/test_outdated_configuration.py`.
