# LOSS-23: `import` overwrote other data without `--force`

**Found by** a reading of the records, and a model tester of the connectors.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A live stream `import-feed` was ignored | Only the prefix was compared | The whole name must be one that `import` writes |
| All live streams were ignored during a restart | `/v1/status` names a leader before it has the streams | The new `GET /v1/streams` answers only from a synchronized view |
| Row numbers replaced edges from an `id` column, and the reverse | Those ids were not recorded | An import's stream name holds the range of its ids per edge type. Numbers avoid these ranges, and ids that overlap earlier numbers are refused. |

Querying the graph for the ids would need the role `read` and a scan of all edges. The ids of events remain unknown,
but a live stream already requires `--force`. An id range is visible from its import's first block, so a numbered
import that starts within that round trip does not see it.

**Tests.** `test_live_stream_may_have_the_prefix_of_imports` and `test_row_numbers_and_id_columns_do_not_collide` in
`tests/cluster/test_import_history.py`. `test_restarted_gateway_lists_no_streams_before_it_has_them` there covers the route
that replaces the status.

**Cost.** `import` needs a gateway of 0.2.1. After an import by 0.2.0, a type's first numbered file needs `--first-row-number`.
