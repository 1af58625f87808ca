# Independent check of release 0.3.0

Model testers that wrote none of the product's code checked the [guarantees](../../docs/guarantees.md) on real processes. They found no loss, wrong answer or crash.
The last pass ran on c44e3742, and `scripts/check-promises` repeats it. The [earlier passes](#earlier-passes) used scripts that are not in the repository.

## Method

[`tests/history`](independent-check.md) already had bulk loads, merge rules, schema drops, changes of a `ttl`, sites and self-repair, on small graphs.
`tests/history/payments` adds the other paths. It reuses the faults, and the checks of acknowledgements, sessions, ages and minorities.
Its reference is SQLite, and each query is written in Cypher and in SQL. A reference in Python would scan a hub too slowly for half a million answers.

A run loads 87,900 payments, with hubs of 400 to 28,000 edges. The largest is split at once, and the second has to grow first. Three kinds of streams then write to the same hubs:

- One HTTP stream aims at 2,000 to 8,000 events/s: late and expiring inserts, changes of times, conditional updates, suppressions, and deletes of edges, cards and a hub.
  A tenth of its requests are backfill. Every 8 s it changes the `ttl`, a property or an index, and replaces the query set.
- Checkouts carry their payment and add to a `sum`. A third of the attempts are sent twice at once, and a fifth have a timeout of 3 or 10 ms.
- Two Kafka partitions pass through a mapping, also during the upgrade.

| Promise | Check |
| --- | --- |
| A query reflects exactly the events of its epoch | 62 queries: windowed, filtered and grouped aggregates, distinct counts, top rows with ties, and lookups. A third of the readers' requests have `at_epoch`. In the run `contention`, eight more connections repeat queries on one or two hubs at recent epochs. |
| Stored aggregates change no answer | A fifth of the readers' requests have `PROFILE`. A scan reads each edge that it counts, so a smaller `edges_read` proves a stored aggregate. A run fails unless it has such aggregates and distinct counts, on a split hub and with `at_epoch` too. |
| Acknowledged is saved; an edge is visible from both ends | Sums over the whole graph from each end of its edges, every 10 s and at the end |
| A checkout is applied once, and its queries see it | The positions of all checkouts fill their stream without a gap. All replies to one id have one position, and at most one is not skipped. Other events under the id are refused. |
| A request runs one whole query set | The names of its results are those of one definition. |
| A rolling upgrade from b3ca8cd and its rollback lose nothing | All nodes but one are upgraded, three are rolled back, and all are upgraded, with faults between the steps. |
| A backup has one epoch; `backup recover` has every acknowledged event | Both are taken under load. The recovery gets the storage nodes' directories after a kill of all nodes, and one sequencer's older directory. Both are restored into two partitions and compared. |
| A restore applies no checkout again | The backup's last 30 checkouts are retried. All got `INVALID_REQUEST`, as documented, and neither positions nor sums changed. |

Each run ends by altering one value of a result and one of an event, and fails unless the checker reports both.
A build with a planted defect, which skipped some corrections of a stored aggregate for an older epoch, had 152 wrong answers of 6,663.

## Counts

| | While the source changed | c44e3742 |
| --- | --- | --- |
| Runs, of both workloads | 21 | 16: all 11, and 5 with a second seed |
| Faults, of one node or of many at once, and membership changes | 396 | 309 |
| Events | 7.7 million | 8.4 million |
| Checkouts; of them, applied by an attempt without a `200` | 14,665; 2,357 | 10,250; 1,677 |
| Answers compared with a reference | 662,643 | 421,273 |
| Of them, on payments with `at_epoch`; sums over the whole graph | 330,813; 1,232 | 149,067; 882 |
| Profiled answers that count 1,000 or more; of them, from stored aggregates | 14,213; 7,819 | 9,561; 5,468 |
| From stored aggregates: on split hubs; with `at_epoch` | 3,992; 2,272 | 2,905; 1,939 |
| Violations | 0 | 0 |

A replay divides a hub's edges among threads between two batches of 64 MiB, which these WALs never fill. Two of the 21 runs therefore used a build with batches of 96 KiB; one counted 159 divisions in 53 replays.
Two further runs under ThreadSanitizer, on 98105dd3, had no report and no wrong answer. The first was too slow on two CPUs to reach stored aggregates on a split hub.

## Findings

No promise was broken. Three failures were errors of the check: it expected 0 for `stDev` of no values, its first split threshold was not always reached, and one layout lacked a directory for its restore.

The tester also read most changes of the servers from b49d1c7b to c44e3742. That reading, and the runs, missed the unchecked memory of staged index entries that c44e3742 fixes; an existing cluster test found it.

No existing test became less strict. Three tests of the WAL's replay credit left with that mechanism, and `WriteRatioTest` covers its successor, also before cluster version 4.
One case of `ConditionsBecomeRanges` moved to a test of its new plan. `ConcurrentFoldTest` keeps its assertions, and its reads still overlap the writer.

## Not covered

- Production rates and sizes: the runs had two to four CPUs of a busy machine. Races between a hub's readers and its writer are therefore rarer than at peak.
- Deadlines and freshness, which `scripts/test timing` checks on an idle machine.
- Checkouts and large hubs over Bolt; the merge of a large hub; a `ttl` change whose bound falls among live edges.
- `backup recover` with missing replicas or unproven positions.
- In this pass: exports, Parquet and S3, a real broker, Avro and Protobuf, the rotation of credentials, and AddressSanitizer.

## Earlier passes

The first ran on 9f08e9e1, cd6b486c and c06067c4, and the second on 00be0455, whose `src` is that of c06067c4. They found one inexact sentence in the manual, which is corrected.

### Method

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

### Counts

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

### Findings

- **S3 does not repeat a request before the server's first answer.** A wrong endpoint thus fails at once, but the manual promised a repetition of every request. It now states the condition,
  and the check no longer loses the responses to `GET`.
- **A copy from several peers can start again from one.** After a sharded replay, a peer has no record digest for up to 60 s, which explains the two failures with "different headers".
  Two others, of a bulk load with unique strings, had "too many dictionary codes". Each cost one attempt, and the copies were right. Nothing was changed.
- **One scan of 1.5 million edges missed its timeout of 50 s** after a restart, while two clusters shared its CPUs. It had taken 15 s before. Later runs scanned 2.3 million without clients, in time and with the right result.

Three failures were errors of the check. It sent shared `params` to a gateway of 0.2.1, combined `--from` with `--shard-count`, and expected a new property at an epoch before its declaration.

The TLS script sends no `KeyUpdate`, so it passed on cd6b486c, which had the crash that c06067c4 fixes.

A third pass, on `ef37ebc9` after the fixes of PROMISE-133 and PROMISE-134, passed in all 11 parts. The check had found neither of those bugs.

### Not covered

Production rates and sizes: the machine was shared, at a load average of 25 to 95. Deadlines and freshness in the soak check and in the second pass.
The share of answers from stored aggregates was not counted; the named aggregates read 4,000 to 24,000 edges per call, and the distinct count 200 to 1,600.
Changes of a `ttl` in the soak check. Kafka sources during an upgrade; a real broker or registry, Avro and Protobuf. Request ids across a restore. `backup recover`. AWS itself, Kubernetes, and sanitizer builds.
