# PROMISE-14: a changed failure domain was ignored

**Found by** a model tester of the operator's tools. After a node's `failure_domain` was edited, a drain put two replicas in one zone.

**Cause.** Moves use the log's catalog, which only the addition of a node wrote.

**Fix.** The leader records the domains of its configuration file, which already decides addresses.

**Test.** `test_failure_domain_follows_the_configuration` failed before the fix.

**Limit.** A leader with an outdated file records the old domain again. Replicas that an edit puts in one domain are neither moved nor reported.
