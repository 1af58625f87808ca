# TEST-3: CI's recorded history checks no deadline or freshness

**Found in** the project's records (D34 to D37). CI ran four scenarios, with `--skip-timing`, on separate gateways and storage nodes. Some tests were
loosened, and some reports of ThreadSanitizer suppressed, after failures.

**Fix.** `history.run --generated-layout` runs the configuration that `config generate` writes for three hosts, with TLS and tokens; only the addresses
change. Its new scenario `host_faults` hits all nodes of a host together, and erases one host's disk while another is down. The membership scenarios
now replace a server with all its roles, in its failure domain. CI has two more stages:

- `scripts/test histories`: power loss, corruption, host faults, membership changes, memory and disk limits, slow and lossy links, wrong clocks and
  rotations, in six histories of that layout. A seventh restores into a re-created cluster under live producers and restarts, and then starts nodes on
  their earlier directories; 0.2.0 does not finish its restore.
- `scripts/test timing`, which runs alone: deadlines and freshness under cut-offs, host faults, overlapping faults and a paused partition.

The timing stage allows 250 ms past a deadline, not the 50 ms of a manual run, because a virtual machine's host can withhold a CPU for longer than that.
It therefore finds a missing timer, but not the late replies of PROMISE-6, which have their own test.

**Test.** `tests/history/scenario_tests`. `test_history_passes_and_falsified_histories_fail` shows that a late reply and a stale read fail the checks.
