# PROMISE-25: a 0.2.0 node on a full disk could not roll back

**Found by** a model tester of the fix of WRONG-17, which caused it. A node of 0.2.0 that was short of space had no ballast file, was
taken for 0.1.0, and got a directory version that 0.2.0 refuses.

**Fix.** The sequencers say in their log claim that the cluster is at version 1. The claim precedes their deliveries.

**Test.** `test_partial_upgrade_permits_only_a_safe_rollback` removes the ballast files of the 0.2.0 fixture. No cost.
