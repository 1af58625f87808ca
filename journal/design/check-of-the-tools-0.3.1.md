# A check of the operator's tools before 0.3.1

A model tester ran `a5c72eb0` and the real 0.3.0 as separate processes, on five CPUs of a busy machine. It found [five bugs that the repair of unreadable blocks had caused](../bugs/CRASH-98-unreadable-block-prevents-a-start.md),
and [CRASH-474](../bugs/CRASH-474-spare-takes-its-neighbors-reserve.md).

| Test | Result |
| --- | --- |
| 36 upgrades and rollbacks at about 1,000 events/s beside checkouts, with 60 kills, 60 kills of all nodes, 84 pauses, 89 emptied disks and 67 replacements; 8 reached cluster version 5 | All 26,448 answers, 422 restores and 175 exports matched an independent model. |
| 24 restores in which one replica had no runs, one was paused and one lost its disk (R26) | All finished. |
| 40 restores of 2.5 million edges on disks of 90 to 300 MiB, beside faults | 19 finished with exact counts. The others got an error, and 20 of those clusters took events after `--abort`; the tester's script failed in one. |
| Clusters of 0.3.0 that were throttled for memory and for disk space | Each survived the upgrade, a backup, an export, an emptied disk and a restart. |

## The changelog's upgrade steps

Besides those in `tests/upgrade`, these worked as written: an interrupted restore, `schema --allow-data-loss`, dropping a property that a query reads without a label, a sharded import in progress,
`import --from` with a null `ttl`, an export of 0.3.0, an appended file with a `sum`, an export after dropping a key property, editing a `failure_domain`, a short timeout of a query set's `PUT`,
a half-closed connection, SIGHUP and the exit status 3, the table of `query-statistics`, a lowered `max_memory_bytes`, and `backup recover` with valid positions.

One was inexact: shards with one `--id-from` key are compared only from cluster version 5 on.
This tester did not try the steps on Kafka, Parquet, clocks, Kubernetes, certificates, sites, self-repair after a wide outage, `/v1/load/runs`, or the `backup` of 0.2.1.

## Leads

- A replica whose disk has no room for a second checkpoint repeats its copy every second, and `problems` says only `recovering`.
- A gateway of 0.3.0 in a cluster of version 5 answers 503, while another gateway's `problems` is empty.
