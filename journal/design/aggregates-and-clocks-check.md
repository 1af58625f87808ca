# A check of the fixes of aggregates, clocks and sessions

A model tester of the stored aggregates read the fixes of CRASH-310 to 314, CRASH-320, PROMISE-321 and 366, R2, and WRONG-10, 325 and 360, and ran separate processes on a busy machine. It found no bug.

## What held

| Run | Result |
| --- | --- |
| Five runs of windowed distinct counts, sums and maxima on 300,000 edges, in and outside a set, under upserts and deletes: 18 replacements of the set, 19 memory limits of 0.7 to 1.2 reserves, 14 stalls with a restart, 6 kills, 5 pauses, and splits and a merge | All 294,374 answers equaled a model's, 55,586 of them at unclosed epochs. No node exited. |
| A `PUT` of 60 distinct counts of which 46 did not fit | A replacement got `LIMIT_EXCEEDED`, and a new set was stored. No upsert was throttled, and the memory was freed after the proposal's expiry or the set's deletion. |
| 18 schedules of reboots of three or five sequencers: downtimes of up to 70 s, clocks 20 s ahead or behind, a paused, restarted or skewed survivor, and `fsync` delays of up to 1.5 s | No step forward was adopted wrongly, and the time confirmed itself once the clocks were right. |
| 64 reboots of most sequencers with clocks 20 s ahead | Epoch time was right 3 s later. |
| Bolt sessions on two gateways, while two or three replicas of a partition were killed and restarted | No epoch decreased after 3,545 rollbacks and 81 open transactions. All 3,688 default reads of the other partition succeeded. |
| With a set of 48 queries: a rolling upgrade from 0.3.0, restores between both versions, a restore in three shards, `nodes rebalance`, a drain beside a paused node, and the removal of a dead node | Equal answers. Each command of this release ended with built aggregates on a cluster of this release. The `restore` of 0.3.0 does not wait for them. |
| An export and a backup of the copy of WRONG-325 | Their copies refuse the key column too, and the documented remedy stores each edge once. |
| The reproductions of CRASH-310 to 314, CRASH-320, PROMISE-321 and WRONG-325 | Pass; those of CRASH-320 and PROMISE-321 ran with a third of their edges. |

## A false alarm

In 5 of 92 runs, a rebooted majority adopted a step of 20 s beside a healthy survivor: it elected a leader before the survivor's first `PeerUpdate`.
Those runs imitated a reboot by deleting only `sequencer/clock`, as `reboot_sequencers` in `tests/cluster/test_clock.py` does, so the members voted at once.
A real reboot also loses the record in `/dev/shm`. With that deleted too, none of 64 runs adopted the step. A wait of one second for unheard voters was tried, and dropped as unneeded.

## Changed tests

| Test | Review |
| --- | --- |
| `test_transaction_after_one_that_its_gateway_still_holds_open` | This expected failure is no longer strict, so it would not report a complete fix of WRONG-10. The strict form had become wrong, since a client that takes over 500 ms passes. A new test requires that case. |
| `BuildsWhileClosingIsStalled` | As strict: it requires the new state during the stall, and an empty report and a warm query afterwards. |
| `AggregateMonitorTest::prepare_query_set` and `start_hub_cluster` | They follow a new signature and take a new parameter; the assertions and defaults are unchanged. |

## Leads

- If all sequencers boot with clocks 8 s behind, their correction leaves the time unconfirmed until `POST /v1/clock`. That follows the documented rule and predates these fixes, but needs only drifting hardware clocks. It was seen only with the incomplete imitation of a reboot.
- A member that `trust-sequencer` has marked votes at once after a reboot, so the false alarm's race may be real for it.
- With `fsync` delays of 1.5 s on the rebooted majority, a read with `max_staleness_ms = 0` still failed 30 s after the restart. The build before these fixes had such a failure too.
- Not run: real power cuts, frozen monotonic clocks, silent links under Bolt sessions, and builds that outlast the 3 minutes of the waits.
