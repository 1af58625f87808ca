# Independent check of cluster version 4

## Problem

Bulk loads, merge rules, drops, hub merges and the rules for replays and recoveries were each tested by their authors. A model that had written none of
them checked them in combination, on real processes. All verdicts on this page are model-made.

## Method

Beside [`tests/history`](independent-check.md), a script with its own reference graph, written from the manual, recorded requests and replies. It is not in the repository.
It takes one graph through up to four clusters, of 2 to 7 partitions and 3 or 6 sequencers, each node on its own ext4:

1. A sharded bulk import or restore. Its processes are killed, and faults start when the status shows a chosen phase. Or: a cluster of 0.2.1 is upgraded
   except for one node, rolled back, and upgraded, under load and faults.
2. Three streams write and change the schema under faults, with hubs split from degree 12 or 30.
3. A backup under faults, or a power loss and `backup recover` with old or no sequencer directories, often without one storage node.

| Promise | Check |
| --- | --- |
| A query reflects exactly its positions, from both ends of each edge | Nine queries per read: all nodes, all edges by each end, degrees, indexes and a time window |
| Acknowledged events survive, and requests are atomic | The positions of each reply, backup and recovery against all earlier acknowledgements |
| Merge rules, `if_exists`, suppression, drops and TTL changes | The reference graph, and each reply's `suppressed_count` |
| A load is visible whole, and adds to a `sum` once | Totals after kills, repeats, a concurrent `import --abort` and a producer that races with the begin |
| A true replay is skipped or refused with the position; a changed one is refused | Random ranges across drops, restores and recoveries; `ingest` of 330,000 events under a budget of 1.3 MB |
| Reads at an unconfirmed time | `timestamp()` and a TTL of 5 s against the reply's time, under faults and across the confirmation |

A reference graph with one wrong addition made the script fail.

## Counts

| | Script | `tests/history` |
| --- | --- | --- |
| Runs | 74 | 5 |
| Faults | 2,735 | 224 |
| Events | 6.4 million | 11.5 million positions |
| Answers compared with a reference graph | 277,102 | 66,175 |
| Lost events, wrong answers | 0, except for the first finding | 0 |

The script's faults were 444 pauses, 418 power losses, 295 kills of a command, 252 cuts between a gateway and the leader, 207 memory limits, 205 kills,
204 cut-offs, and 198 failing, 179 old, 172 empty and 161 corrupt disks. It made 40 imports and 42 more beside a producer, 84 backups, 65 recoveries, 95 restores,
368 changes of a node's release, 4,441 schema changes, 15,634 replays and 4,221 reads at an unconfirmed time.
The code changed meanwhile. Four runs of the script and two histories had both the relay and the quorum rule for six sequencers.

Ten more runs ended on errors of the script: five sent `ingest` no `seq`, four used up a command's attempts while both gateways were down, and one did not
expect the documented refusal of a recovery without the completion of its restore. The machine was overloaded, so deadlines and freshness were not checked.
Kafka sources ran only in the histories, so not during an upgrade or a recovery.

## A confirmation shortened suppressions

A deadline was in epoch time. After a power cut of two hours, a delete with `"suppress_for": "PT1H"` lost its suppression when the time was confirmed.
It was known from reading, and the script reproduced it.

| Option | Result, by argument |
| --- | --- |
| Add the gap to the deadline | Until a confirmation, upserts are dropped for hours past the requested end. |
| Compare deadlines with the unconfirmed time | A wrong time server ends suppressions, which cannot be undone. |
| Postpone all deadlines at a confirmation | Those from before the power cut, which were right, become late. |
| **Store deadlines from an unconfirmed time relative to the sum of confirmed gaps** | Chosen. The sum is in the catalog, so a confirmation visits no deadline. |

A new leader defers the step until it can change the catalog; no test is known to fail without that. `SuppressionTimeTest` and
`test_suppression_from_an_unconfirmed_time_outlasts_the_confirmation` cover the rest. Three cases stay inexact:

- A node has one deadline. If it is suppressed before and during the gap, the later one is postponed. The test first expected the exact maximum.
- A relative deadline is also postponed by the confirmation of a later gap.
- A backup from before the confirmation has the short deadline. So has a delete in the 32 s before a step of running clocks counts as unconfirmed.

## A full disk stopped a storage node at the begin of a bulk load

The last history found it: `mkdir` of `storage/runs` failed with `ENOSPC`, and `create_directories` did not mark that error as a full disk, so the node stopped
instead of retrying. Nothing was lost, and the node loaded after a restart. Neither a tmpfs nor the simulated disk needs space for a directory.
The error now has the mark. `test_bulk_load_full_disk.py` uses a tmpfs without free inodes, and fails without it.

## Strictness of the changed tests

| Test | Verdict |
| --- | --- |
| `test_stream_hash_memory` | Weaker: the budget now stops it at a sixteenth of the memory, so no restart had a full one. Two new cases restart with the 32 million hashes that 0.2.1 accepts in 256 MiB. |
| `test_hub_split`, `test_resource_limits`, `test_token_revocation` | `erasure_delay_ms` rose to its new minimum. Their timeouts are unchanged. |
| `test_storage_memory` | It raises `max_broadcast_deletes` to send the same requests. |
| `test_backup_recovery`, `test_concurrent_restores`, `test_release_fixtures`, `test_identity` | They follow the new rules and routes. Two tests left with row numbering. `test_backup_faults` is unchanged. |
| `tests/simulation` | No check or fault was removed. 35% of the seeds use none of the new data features. |
