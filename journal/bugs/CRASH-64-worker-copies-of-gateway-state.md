# CRASH-64: each worker copied the gateway's streams and catalogs

**Found by** a model tester of the memory limits.

**How it showed.** With 24 workers and an `RLIMIT_DATA` of 1 GiB, 135,000 streams, or 90 changes of a schema with 8,000 properties, ended the gateways
with `std::bad_alloc`, and again at each restart. 0.2.0 has both.

**Cause.** Each worker applied the feed to a whole `EpochTimeline` of its own: all stream names and positions, all metadata, and a catalog for each retained change.

**Fix.** Only the main loop applies the feed. A worker's timeline receives the new entries, which point to the same catalogs, and of the metadata only the restore record.
The stream histories are one table under a reader-writer lock. Three rules keep a lagging worker's answers exact:

- It ignores changes after its own newest epoch.
- The main loop discards changes only up to the lowest horizon of the workers.
- A base starts a new table, and a worker keeps the old one until it applies that update.

In one run of each of the tester's cases, a gateway grew by about 60 MiB for 240,000 streams, and by as much for the 163 changes before `THROTTLED`. Both restarted.

**Test.** Both cases of `test_workers_do_not_copy_the_state` in `tests/cluster/memory/test_gateway_memory.py` failed before the fix (88 and 113 MiB of growth; now 10 and 5).
`test_workers_report_exact_positions` and `TimelineMirrorTest` check the positions.

**Cost.** A query takes the lock for `min_positions`, for `include_positions`, and in a restored cluster. A listing releases it every 256 streams, but a worker that is
descheduled while it holds the lock delays the main loop. The effect on latency was not measured. No format or message changed.

**The remaining copy.** A gateway without another role reported no headroom, so it still ended if it had far less memory than the other nodes. From cluster version 4 on, every gateway sends
`GatewayHeadroom` to the sequencers. The leader applies it to the retained catalogs and to new streams, and to nothing else: one small gateway must not stop ingestion.
`tests/cluster/memory/test_gateway_headroom.py` has both cases.
