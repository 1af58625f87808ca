# LOSS-23: `import` overwrote other data without `--force`

**Found by** a reading of the records, and a model tester of the connectors.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A live stream `import-feed` was ignored | Only the prefix was compared | The whole name must be one that `import` writes |
| All live streams were ignored during a restart | `/v1/status` names a leader before it has the streams | The new `GET /v1/streams` answers only from a synchronized view |
| Row numbers replaced edges from an `id` column, and the reverse | Those ids were not recorded | An import's stream name holds the range of its ids per edge type. Numbers avoid these ranges, and ids that overlap earlier numbers are refused. |
| With `--force`, row numbers replaced a live stream's edges, and its later events replaced the rows | Both counted from 1 | Beside a live stream, new numbers start at one of 4 million points above 4 × 10^15, chosen by the files' hash |

**Rejected.** Numbering after the graph's largest id: it needs the role `read` and a scan of all edges, and those are the ids that
a counting stream uses next.

An id range is visible from its import's first block, so a numbered
import that starts within that round trip does not see it.

**Tests.** `test_live_stream_may_have_the_prefix_of_imports` and `test_row_numbers_and_id_columns_do_not_collide` in
`tests/cluster/imports/test_import_history.py`. `test_restarted_gateway_lists_no_streams_before_it_has_them` there covers the route
that replaces the status, and `test_forced_row_numbers_avoid_the_ids_of_events` the ids of events.

**Cost.** `import` needs a gateway of 0.2.1. After an import by 0.2.0, a type's first numbered file needs `--first-row-number`.
Beside a live stream, small numbers need that option too.
