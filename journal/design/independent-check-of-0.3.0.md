# Independent check of release 0.3.0

A model tester that wrote none of the code checked the [guarantees](../../docs/guarantees.md) on real processes. It found no loss, wrong answer or crash,
and one inexact sentence in the manual, which is corrected. The first pass ran on 9f08e9e1, cd6b486c and c06067c4, and the second on 00be0455, whose `src` is that of c06067c4.

## Method

[`tests/history`](independent-check.md) ran with HTTP, Bolt and Kafka clients, sharded bulk loads and restores, three sites with TLS, and self-repair.
A new soak check reuses its faults, with its own clients and model. That check and three smaller scripts are not in the repository.

The soak check loads 200,000 payments with a `ttl` of 60 s, of which the largest merchant has 38%. One stream then aims at 9,000 events/s: inserts, late inserts, changes of times,
conditional updates, deletes of edges, cards and hubs, suppressions and merge rules. Properties, edge types and indexes are dropped and added again.
Checkouts write to the same hubs through a query set; a run's busiest second had 340 to 2,400 of them. The model replays both streams to each reply's positions and time.

| Promise | Check |
| --- | --- |
| A query reflects exactly the events of its epoch | 14 queries over HTTP and Bolt, 30% of the readers' requests with `at_epoch`: windowed and filtered aggregates, distinct counts and top rows of large, medium and split hubs, replicated properties, and index lookups |
| Acknowledged is saved; an edge is visible from both ends | After restarts of all storage nodes, and at the end, a hash of the graph by each end of its edges. Also its totals at a sample of the retained epochs. |
| Exactly once; atomic requests | Replays, and checkouts that are retried on any gateway. Each adds to a `sum`, and has one position. |
| Epochs never decrease; a Bolt transaction has one; `age_ms` is an upper bound | Each reply against its session, its bookmark and all earlier acknowledgements |
| A parallel replay or copy changes no answer | 2 to 7 shards, kills shortly after a start, and memory limits that end the sharding early. One layout adds 2.3 million edges, with the default `replay_threads`, and empties each replica in turn. |
| A rolling upgrade from 0.2.1, and its rollback, lose nothing | Under load and faults, all nodes but one are upgraded, three or four rolled back, and all upgraded. Storage nodes return to 0.2.1 after a sharded replay. |
| An export is one epoch | Parquet and CSV exports during the faults, read by pyarrow, against the model |
| Exports and backups restore every value; an interrupted one is refused | Random schemas with names such as `:ID` or `sep=;`, extreme numbers and times, and quotes, line breaks and null markers in strings. About half go through SeaweedFS, also with errors and lost responses. Commands are killed. |
| An import applies rows once and in order | Parquet with uneven row groups and zstd with several frames, with repeated keys and a `sum`, while the command and a node are killed. Truncated files must load nothing. |
| No client ends a gateway | TLS handshakes that are split, abandoned or reset, beside queries and restarts |
| No writes in a minority; throttled, never dropped; deadlines and freshness | `tests/history`. One run of the first pass had reserved CPUs and the timing checks: 6 of 44,714 replies were late, by at most 39 ms. |

The soak check's faults were kills, pauses, cut-offs, power losses, and empty, old and corrupt disks. One amount that was altered in the model made it fail.

## Counts

| | First pass | Second pass |
| --- | --- | --- |
| Soak: runs; faults, of one node or of many at once | 14; 202 | 6; 72 |
| Events; checkouts among them | 6.2 million; 198,162 | 1.8 million; 110,142 |
| Requests | 300,311 | 153,893 |
| Answers compared with the model; of them with `at_epoch` | 1,193,240; 51,527 | 670,308; 26,278 |
| Hashes of whole labels or edge types among them | 356 | 203 |
| Sharded replays of a replica | over 300 | 247 |
| `tests/history`: runs; faults and membership changes; checks of rows | 5; 174; 142,704 | 2; 81; 60,719 |
| Round trips of exports and backups; killed commands | 57; 25 | 23; 12 |
| Abandoned TLS connections | 7,123 | 4,519 |

## Findings

- **S3 does not repeat a request before the server's first answer.** A wrong endpoint thus fails at once, but the manual promised a repetition of every request. It now states the condition,
  and the check no longer loses the responses to `GET`.
- **A copy from several peers can start again from one.** After a sharded replay, a peer has no record digest for up to 60 s, which explains the two failures with "different headers".
  Two others, of a bulk load with unique strings, had "too many dictionary codes". Each cost one attempt, and the copies were right. Nothing was changed.
- **One scan of 1.5 million edges missed its timeout of 50 s** after a restart, while two clusters shared its CPUs. It had taken 15 s before. Later runs scanned 2.3 million without clients, in time and with the right result.

Three failures were errors of the check. It sent shared `params` to a gateway of 0.2.1, combined `--from` with `--shard-count`, and expected a new property at an epoch before its declaration.

The TLS script sends no `KeyUpdate`, so it passed on cd6b486c, which had the crash that c06067c4 fixes.

A third pass, on `ef37ebc9` after the fixes of PROMISE-133 and PROMISE-134, passed in all 11 parts. The check had found neither of those bugs.

## Not covered

Production rates and sizes: the machine was shared, at a load average of 25 to 95. Deadlines and freshness in the soak check and in the second pass.
The share of answers from stored aggregates was not counted; the named aggregates read 4,000 to 24,000 edges per call, and the distinct count 200 to 1,600.
Changes of a `ttl` in the soak check. Kafka sources during an upgrade; a real broker or registry, Avro and Protobuf. Request ids across a restore. `backup recover`. AWS itself, Kubernetes, and sanitizer builds.
