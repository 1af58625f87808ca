# Independent check of checkout requests, close records and column batches

A tester who wrote none of the code checked the changes after e5662879 against the brief, the interface and the manual.
It found no loss, wrong answer, crash or hang, and one untrue statement, which is corrected.

## Method

The clusters and faults are those of `tests/history`; the clients, the model and the checker were new, and are not in the repository.
Each run had 6 partitions and 4 CPUs, shared with builds on a machine with a load average of 35 to 100.

| Promise | Check |
| --- | --- |
| A request's events are applied once, atomically, and read by its queries | Each adds to `sum` properties of three nodes and an edge. Every reply's totals must equal the prefix sum at its position. Requests are retried on other gateways, sent twice at once, replayed up to 45 s later, and repeated with other events. A final scan finds each once. |
| A query set is one definition, of the reply's epoch or later; a query times out alone | The set is replaced every 0.4 s, and two of its queries return its version. Some requests have an exponential query with `timeout_ms` 5. |
| One moment; exact answers | A model replays the stream to the reply's position and time. Queries: filtered and windowed aggregates of hubs (split and whole), distinct counts, groups, top rows, rings, `shortestPath` to many targets, string ranges behind long prefixes, and `CALL`s of up to four of these. Events: updates, deletes of edges and nodes, expiry after 60 s. |
| Acknowledged stays visible; epochs increase; `age_ms` is an upper bound; fresh when healthy | Every reply is compared with all acknowledgements, its session and its options, also on gateways that are paused and cut off at once. |
| Backfill and Avro messages are applied once | Prefix sums again. Backfill is retried with other boundaries. The mock registry stops, hangs, answers 503 or truncates its reply while a gateway is killed or paused. |
| Vectorized expressions | Random aggregates of a changing hub, with nulls, overflow and mixed numbers, must equal those of release 0.2.1. |

## Counts

| | All 15 runs | The 5 on e7eae769 |
| --- | --- | --- |
| Faults and membership changes | 449 | 136 |
| Acknowledged requests with events | 145,755 | 38,087 |
| Retries that found a failed or concurrent attempt applied | 27,845 | 7,348 |
| Answers compared with the model | 220,853 | 61,861 |
| Results equal to those of 0.2.1 (two further runs) | 32,389 | 16,667 |

The faults were kills, pauses, network partitions, power losses, wrong clocks, and empty, old, full and corrupt disks. The runs include three rolling upgrades from 0.2.1 with a partial rollback,
four rebuilds of a host at three sites, and the loss of the leader's site, after which acknowledgements resumed in 0.54 to 0.79 s.
Of the answers, 39,580 were at older epochs. Backfill had 25.7 million events. One event altered in the model made 54 answers differ, so the comparison detects errors.
`history.run`, which adds Bolt, passed on e7eae769.

## Findings

- **The retry of an applied request gets `INVALID_EVENT` if one of its properties was dropped in between.** The manual said that nothing is applied; it now states this case.
  The replay of a stream gets `200` there. Eleven other changes of the schema or of the spelling leave the retry a `200`.
- **One run of `history.run` on an earlier build failed its timing checks.** After a partition's pause of 7 s, acknowledgements took 1.8 and 2.1 s to resume, 22 reads were stale or failed, and one reply was 53 ms late.
  The cause is unknown, and the machine's load is likely. The same seed passed on e7eae769 with 0.1 to 0.3 s, and e5662879 took 0.3 to 1.0 s.
- **183 of 351,633 replies were over 50 ms late,** by at most 233 ms, measured in the client. Of these, 150 were in the runs with sites; in the one examined, nearly all were on new TLS connections, whose handshake is included.

## Left out

Load beyond about 200 checkouts a second, and so overload and the limit of remembered ids. Backfill's share of the capacity. Protobuf, and a real registry or broker.
Query statistics. Request ids across a backup and restore. The new queries over Bolt. Sanitizer builds.
