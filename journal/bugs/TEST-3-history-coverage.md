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

## The loosened tests (D35 to D37)

A second model reviewed each change. It accepted the two skips under ThreadSanitizer, `e65a4d4`, `46ae227`, `30b5323`, `dfb82c6` and `6afd9b9`. The rest is strict again:

| Change | Now |
| --- | --- |
| All races in liblz4, libzstd and libz were suppressed | Only in `epochgraph node`, which reads topics, and neither backups nor imports. `race:librdkafka.so` was tried, and did not match the report of an LZ4 batch. The backup, import and Kafka tests report no race. |
| No read of the largest values on a live cluster | `test_largest_strings_are_readable_while_epochs_close`, with the default `retention_ms` |
| A sleep per batch in `test_replay_collects_expired_edges` | No sleep. The peak after the restart may exceed that before the kill by 50 MB; three runs measured 15 to 19 MB. |
| `f0aa57f`: a gain of 3%, the best of four batches, and 50 epochs | A gain of 10% (18% or more in 20 seeds), counts of branches, the last batch, and a failure if no epoch qualifies. The fourth batch can fall into a retry of forwarding, so the batches now run for 10 simulated seconds, into the suspension of 16 s. |
| `7b07d59`: an epoch before the check of a restarted replica | The exported rows are also compared before that epoch |
