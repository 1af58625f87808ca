# An independent test of upgrades, restarts and the tools

A model tester of the operator's tools ran the unchanged programs of `6ba5c5ec` and of release 0.3.0, with one Apache Kafka 4.1 broker. It had 6 CPUs of a heavily loaded machine, so durations are only indications.

## Finds

| Id | Trigger | Harm | Control |
| --- | --- | --- | --- |
| CRASH-320 | A rolling restart that waits for `status --check`, with builds that outlast one node's restart | All gateways failed `/readyz` for 6 to 8 s, in 3 runs | Waiting for the builds; 0.3.0 |
| CRASH-323, also found as CRASH-311 | A restart of all nodes, after which a partition lacks its majority | No build starts, and all gateways failed `/readyz` until self-repair, for 120 s | No query set; 0.3.0 |
| LOSS-324 | A source of 0.3.0 that halted at its start offset gets `allow_compaction` after the upgrade | It passes an expired tombstone, and a deleted node stays | The same source, created after the upgrade |
| PROMISE-322, also found as CRASH-310 | A `PUT` whose old and new windows together exceed 32 per list, or the cache's share of memory | It succeeds, and the hub's checkouts time out for 55 s | A change of 4 of 20 features |
| PROMISE-321 | A restore of a backup with a query set | `restore` and `/readyz` do not wait for the build; hub checkouts failed for 3 s | The set is put before the restore |
| WRONG-325 | A key property of an import by 0.3.0 is dropped, and the graph moves by `export` | An overlapping file stores edges twice | Backup and restore |

CRASH-320 needed 18 million edges on hubs of different sizes, and 48 features. Five earlier runs, with fewer edges or with hubs of equal size, passed.

## What held

| Run | Result |
| --- | --- |
| Two runs of upgrade, rollback and upgrade, beside 100 checkouts/s with their payments, 3,000 events/s and a source that adds to a `sum`. The second had combined servers, `hub_split_degree` 100,000, and SIGKILL at random. | 112,064 checked answers were right. Of 19,061 checkouts, 2 failed, by a lost connection. The sum of 88,700 messages was exact. |
| 14 backups by both releases during those runs, and one of `backup recover`, each restored and its source resumed | The exact sum, the query set and `legacy_ids` each time |
| 42 imports and restores by both releases into old or mixed clusters, most of them beside an upgrade or a rollback, and each then repeated | Exact counts and sums. 0.3.0 refused five repeats after an import by the new release. |
| `backup`, `export`, `import`, `schema`, `query-set put`, `query` and `status --check`, then a rolling restart: once with half of 9,000 checkouts/s shed, and once beside a withdrawn gateway | Every command succeeded, and 56,048 checked answers were right. |
| A caught-up source of 0.3.0 that had read no message, restored or restarted after a tombstone expired | It halts. |
| A key property that was dropped after an import by 0.3.0, in place and after a restore; one that was added, in place; a summed file with only a header | A refusal, or the right rows |
| A `PUT` beside a replica with a full disk; the replacement of three storage nodes by `nodes drain` | The `PUT` succeeded; none of 1,417 hub checkouts failed. |

## Leads

- A drain does not wait for the new replica's aggregates. Here each build ended before the last warm replica left.
- With `timeout_ms=100`, a `PUT` replaced a set before any server had reported. That was seen once.
- `query-set put` has no option for its timeout.
- `storage_unbuilt_aggregates` is 0 for a moment after a restart, before the server has searched its lists.
- The `restore` of 0.3.0 accepts a backup of cluster version 5. What it does with a source's `"legacy_ids": false` was not tried.

Not tried: Protobuf and Avro sources across the upgrade, the Parquet steps (WRONG-160 to WRONG-162), WRONG-261, CRASH-261, CRASH-262, CRASH-273, CRASH-274, R39, the clock and Bolt fixes, late commands, PROMISE-170, PROMISE-180, PROMISE-181, S3 and Kubernetes.
