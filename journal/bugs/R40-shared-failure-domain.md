# R40: replicas in one failure domain were neither reported nor moved

**Found** in the limits of [PROMISE-14](PROMISE-14-changed-failure-domain.md).

**How it showed.** After an edit of `failure_domain`, two replicas of a partition shared a domain. The status was healthy, and `nodes rebalance` moved nothing.

**Cause.** The report and the repair existed only for sites.

**Fix.** `problems` counts such partitions, and a rebalance spreads replicas over failure domains with the code that spreads them over sites.

**Cost and limit.** Such a cluster now fails `status --check`. A leader with an outdated file still records the old domain again, with a warning in its log. That was not attempted: one file cannot tell an outdated value from an edit that was undone.

**Tests.** `SiteRulesTest.RebalanceSpreadsReplicasThatAnEditHasPutIntoOneFailureDomain`. `test_outdated_configuration.py` is an expected failure.
