# LOSS-34: above 1,000 streams, idle ones were invisible

**Found by** a model tester of the clients. With 1,001 streams that had been silent for `retention_ms`, the status
listed none, and `import` overwrote their values without `--force`.

**Cause.** The gateway took the recent streams from a list that it trims at the horizon, and `import` took that
sample for a complete list.

**Fix.** `import` pages through `GET /v1/streams`. The timeline keeps all streams ordered by their last change, so the
status and the metrics have the 1,000 that advanced last, however long ago.

**Tests.** `test_idle_live_stream_is_found_among_many` in `tests/cluster/imports/test_import_history.py`, and `RecentStreamsTest`.

**Cost.** One B-tree entry per stream in each gateway, updated at each change.
