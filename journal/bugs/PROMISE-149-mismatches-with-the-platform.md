# PROMISE-149: mismatches with Linux, systemd and Kubernetes

**Found by** a model review of the design. **Open; no fix was tried.**

**Symptom.** From reading only; no kubelet, systemd or swap was run.

**Cause.** Eight assumptions do not hold:

| Assumption | Suggested fix |
| --- | --- |
| Swapped pages count as free memory. | Count `VmSwap`, and set `MemorySwapMax=0`. |
| A failed read of a cgroup file means no limit or no usage. | Keep the last measurement. |
| Only the root's CPU quota is read, so `CPUQuota=` is ignored. | Walk the cgroup's path. |
| `deploy` trusts a readiness that stays true while a replica waits for memory. | Run `status --check`. |
| Five zones render ten sequencers, above the maximum. | Validate the count. |
| The chart's `shutdown_delay_ms` is too short for Bolt routing, and PID 1 discards an early SIGTERM. | Raise the delay, and install the handler first. |
| SIGHUP ends a node without a restart, and a removed node restarts for ever. | Ignore SIGHUP, and set `RestartPreventExitStatus`. |
| The authority expires with the certificate that it would renew. | Give it a longer validity. |

**Test.** `test_authority_outlasts_the_certificate_that_it_would_renew`, an expected failure for the last row. The others have none.
