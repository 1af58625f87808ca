# A check of the upgrade steps of 0.3.1

A model tester ran `f3e1efa0` and the real 0.3.0 as separate processes on three CPUs. Each step began on 0.3.0, and continued after a rolling upgrade.
The broker and the registry were scripted, and pyarrow wrote the Parquet files. No step ran under load or faults beyond those that it names.
It found [WRONG-540](../bugs/WRONG-540-remedy-changes-other-ids.md) (a remedy splits elements), [WRONG-541](../bugs/WRONG-541-release-misreads-a-backup.md) (0.3.0 misreads a newer backup) and [LOSS-542](../bugs/LOSS-542-missing-upgrade-step.md) (a missing row).

## The 67 rows by verdict

| Verdict | Rows |
| --- | --- |
| Covered by `tests/upgrade` (27) | `backup recover --position`; a schema of 1 MiB; `allow_data_loss`; `schema --allow-data-loss`; a source's `command_id`; a restore beside query sets; a `ttl` change at an unconfirmed time. Sources: rounded decimals\*, a renamed field\*, flattened records, `protobuf_counts_maps`\*, the three rows on `allow_compaction` without tombstones, a `timestamp` and an unread start. Imports: one in progress, Parquet ids\*, `--id-from`, mixed formats, two rows on `sum`, directories\*, pandas, titles, an export's format, a null `ttl`, shards' keys, a rollback\*. |
| Tried by [an earlier tester](check-of-the-tools-0.3.1.md) (10) | An interrupted restore; a read without a label; an appended CSV file; `failure_domain`; a half-closed connection; SIGHUP; the table of `query-statistics`; `max_memory_bytes`; an export after a drop; a `PUT` below 120 ms |
| Tried in this check (21) | Sources: a new name with `legacy_ids`, `TimeOfDay` and `VariableScaleDecimal`, both rows on Avro's `"bytes"` and a quoted scale, explicit offsets. Imports: decimals beside text, decimals after a stream or with shards, `/v1/load/runs`. Query sets: a replacement's timeout, throttling near the memory limit, `LIMIT_EXCEEDED`, statistics by `name`. Operations: a clock step, `/readyz` of a slow gateway, 84 gateways, `shutdown_delay_ms` (without a Bolt driver), the authority, `transfer_bytes_per_second`, `max_pending_queries`, a site's return, self-repair. |
| Tried in part (5) | `counts_toward_age` (accepted; the yielding was not measured); `event_loop_poll_seconds_total` (exists; needs a busy hypervisor); `libre2.a` (required by CMake, and in `libre2-dev`); `status --check` with query sets (the aggregates were too small for a wait); `storage_oversized_aggregates` (stayed 0) |
| Not tried (4) | The `backup` of 0.2.1 (no such build); the two rows on the chart (no Helm or Kubernetes); swap and CPU quotas (no swap; no quota was set up) |

\* The variants that the tests lack were tried in this check: `toFloat`, Protobuf's renaming, `protobuf_counts_maps: false`, microseconds and `INT96`, Delta, Hudi and Iceberg, and decimals after a rollback.

| Measurement | 0.3.0 | 0.3.1 |
| --- | --- | --- |
| 14 s after a step of all clocks by 6 s | Adopted | Unconfirmed until the `POST`; checkouts got 200; `status --check` failed |
| Waiting checkouts admitted with `max_pending_queries = 24` | 24 | 18, and 24 with the limit 32 |
| First move after one of two servers returned, with a delay of 5 s | 0.2 s | 5.1 s |
| A returned site's `/readyz`, and its replicas' catch-up | 0.4 s, 4.4 s | 4.5 s, 4.5 s |
| A copy at 400 KB/s beside ingestion, with a log of 1 MiB | Unfinished after 30 s | 14 s |
| Failed probes of a stalled gateway's `/readyz`, of 41 | 0 | 0 at version 4, 17 at version 5 |
| Median and maximum `age_ms` with 84 gateways (after a full restart) | 10, 29 | 12, 30 |

405 pairs of an Avro or Protobuf value and an expression ran on 0.3.0, on the upgraded source, and under new names with and without `legacy_ids`.
With `legacy_ids`, no id changed without a halt or an invalid message. Eighteen calls of the command line of 0.3.0 worked against version 5.

Six rows were corrected, and seven were added.

## Leads

- With `legacy_ids`, a string property from a decimal of 19 digits changes from `1.0E18` to its exact text, although the manual says that text keeps the float.
- `nodes rebalance` prints "Rebalanced." when too few failure domains leave the problem in place.
