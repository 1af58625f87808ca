# CRASH-311: no aggregate is built while closing is stalled

**Found by** a model tester of hubs, and as CRASH-323 by a model tester of the operator's tools. Release 0.3.0 has no background builds.

**Symptom.** After a restart of all storage nodes in which one partition did not return, all gateways failed `/readyz` for 3 minutes, although the builds take milliseconds.

**Cause.** A new task waited until the closed epoch had reached the epoch at which its list was found. In a stall, every running replica has applied more than is closed.

**Fix.** After a second, a first build runs at the replica's newest epoch (`AggregateSchedule::select_run_epoch`). Updates still follow the closed epoch.
The report suggested moving them too, but a sliding window goes back by at most 8,192 changes, so the default reads of a busy hub would have lost theirs.

**What remains:** a list's log of changes starts with its first build. If the partition has changed since the closed epoch, default reads scan until closing resumes, as in 0.3.0.
Such a replica reports `kAheadOfClosedEpoch`: nobody waits for it, but gateways prefer the others. If a stall outlasts `retention_ms`, the horizon may pass the aggregates when it ends, and they are built again.

**Cost.** None.

**Test.** `BuildsWhileClosingIsStalled` in `src/storage/aggregates/aggregate_builder_test.cc`. In the tester's script, both gateways were ready at the first probe.
`test_stored_query_does_not_scan_a_hub_after_a_restart_in_a_stall` is an expected failure for what remains.
