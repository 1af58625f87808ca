# PROMISE-149: mismatches with Linux, systemd and Kubernetes (partly open)

**Found by** a model review of the design, from reading only.

**Cause and fix.** Eight assumptions did not hold:

| Mismatch | Fix | Test |
| --- | --- | --- |
| Swapped pages counted as free memory. | `VmSwap` counts against the host and each cgroup. The unit has `MemorySwapMax=0`. | `CountsSwappedPagesAsUsed` |
| A failed read of a cgroup file meant no limit or no usage. | Unless a file of `/proc` or a cgroup is missing, its last contents apply. | `KeepsLastContentsOfUnreadableFile` |
| Only the root's CPU quota was read, and the chart's pods sized their threads for the whole node. | The least quota of all ancestors applies. The chart derives the thread counts from the CPU request. | `AvailableCpuCountFollowsTheLeastQuotaOfAllAncestors`, `test_thread_counts_follow_the_cpu_request` |
| `deploy` trusted a readiness that stays true while a replica waits for memory. | It runs `status --check` through a forwarded port before each zone. | `test_creation_resumes_and_an_upgrade_restarts_one_zone_at_a_time` |
| Five zones rendered ten sequencers. | The chart refuses that, and names the value to change. | `test_too_many_sequencers_are_refused_with_the_value_to_change` |
| The chart's `shutdown_delay_ms` was too short for Bolt routing, and PID 1 discarded an early SIGTERM. | The delay is 11,000. The handlers are installed first, and end a starting node at once. | `test_cli_signals.py` |
| SIGHUP ended a node without a restart, and a removed or diverged node restarted for ever. | SIGHUP is ignored. Such a node exits with 3, which the unit does not restart. | `test_cli_signals.py` |
| The authority expired with the certificate that it would renew. | It is valid three times as long. | `test_authority_outlasts_a_renewal_at_the_end_of_the_certificate` |

No kubelet, systemd or swap was run: the tests use copies of the kernel's files, and a stand-in for `kubectl port-forward`.

**Rejected.** A default CPU limit in the chart would make the pods of existing values with a higher request invalid.

**Still open.** The disruption budget sees only readiness, so an eviction is allowed while another zone's replica waits for memory, and acknowledgements stop until the pod returns.
A readiness that fails during that wait would also remove the pod's gateway from the Service. Zones hold equal data, so all would fail together, and a shortage of memory would stop every query.
`tests/known_bugs/test_disruption_budget.py` is the expected failure. It reads the probe and stops the other node itself, without Kubernetes.

**Cost.** A lock and a copy of each file per memory measurement. `deploy` needs the right to forward ports, and waits for any problem of the status unless `SKIP_STATUS_CHECK=1` is set.
