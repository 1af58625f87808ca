# PROMISE-81: all gateways failed `/readyz` when a stalled partition resumed

**Found by** a model tester of the operator's tools. It lasted up to 188 ms, and was an unreleased regression like PROMISE-71.

**Cause.** The stall counts as over once the durable epoch has caught up, but readiness took the age of the closed epoch, which advances one entry later.

**Fix.** Readiness takes the age of the durable epoch.

**Test.** `tests/cluster/test_readiness_after_stall.py` failed in 3 of 3 runs before.

**Cost.** None.
