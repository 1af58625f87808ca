# Turns for a partition's writer

## Problem

Twelve clients that scanned a hub cut its updates to about 11,000/s ([CRASH-104](../bugs/CRASH-104-hub-scans-starve-ingestion.md)). The limit is 250,000, at 4 µs per record.
A scan evaluates a block of 128 edges under the latch, which takes about 0.45 ms with a time zone in its predicate. The writer waited for three such readers with doubling timeouts, applied 40 records, and began again.
In a profile, its threads took a fifth of the server's CPU time, and three quarters of that went into spinning.

All figures are from 8 CPUs of a shared machine: one server with 3 workers and 16 partitions, and runs of 4 s. Two producers insert 60,000 edges/s of one hub, and a probe sends about 500 short queries/s.
Staleness counts from the time at which an event was due. Runs during which the host was starved, so that the old code failed its controls too, are listed separately.

## Design

`base/writer_turns.h` has the rules, and reads no clock. A latch without slow readers does not reach them, so neither does the simulation.

| Rule | Why |
| --- | --- |
| Once a long read has held the latch against the writer for 15 µs, reads beyond their fourth slice stop entering. | The writer waits for one hold, and needs no doubling timeout that blocks short reads. |
| It then has a turn of twice its wait, from 2 to 16 ms, or until it has no more work. Short reads enter as before. | One wait pays for 500 records instead of 40. |
| Refused scans then get half of that time. | They keep at least a third. |
| Other reads start a turn only once they have cost the writer 5 ms since it last caught up. | Checkouts of a hub take several slices too. |
| If first slices are slow themselves, such a late writer excludes all reads for as long as it waited, up to 1 ms. | A scan of 500 edges never reaches its fifth slice. |
| A refusal ends 1 ms after the writer was expected, and never applies to a reader that holds another latch. | An absent writer stalls nobody, and latches still need no order. |

## Result

| Each scan reads | Code | Updates/s | Staleness p99, ms | Scans/s | Short p99 on the hub; elsewhere, ms |
| --- | --- | --- | --- | --- | --- |
| 50,000 edges | Before | 12,100; 10,700; 13,800; 14,400; 9,700 | 3,100 to 3,400 | 6; 18; 9; 12; 12 | 3.0 to 6.5; 2.2 to 4.2 |
| | The first turns alone | 59,800; 59,900 | 42; 95 | 15; 16 | 3.8, 5.4; 4.2, 4.4 |
| | Final, with [scan threads](scan-threads.md) | 59,900; 59,200; 59,800 | 43; 104; 37 | 10; 9; 9 | 2.4 to 3.2; 2.6 to 3.2 |
| 2,000 edges | Before | 9,500; 12,700 | 3,400; 3,200 | 380; 571 | 13.8, 9.8; 7.4, 6.0 |
| | Final | 59,800; 59,600 | 81; 84 | 402; 343 | 7.5, 8.0; 5.5, 6.0 |
| 500 edges | Final | 59,800 | 80 | 1,438 | 13.1; 9.0 |
| 500 edges, with 300,000 updates/s offered | Before | 12,600 | 5,700 | 1,629 | 15.3; 8.8 |
| | The first turns, no split | 116,000 | 3,700 | 1,286 | 9.6; 6.2 |
| | Final, with a split during the 7 s | 179,000 | 2,900 | 1,562 | 9.8; 6.5 |

With 200,000 updates/s offered beside scans of 50,000 edges, the first turns applied 199,000 at a staleness p99 of 207 ms, and of 33 ms with scan threads; one run each.

**On a starved host the target is missed.** Four runs at 60,000 offered applied 24,000 to 59,000 updates/s, while the server got 1.6 to 2.5 cores instead of 3 to 4. A preempted reader still stops the writer.

## Wrong guess: that every slow reader should start a turn

The first version did that, and restarted reads on scan threads after 10 ms. With 1,500 checkouts/s and 32,000 updates/s on the largest merchant, the p99 of all checkouts was 17 and 22 ms against 11 and 12, and that of the merchant's 106 and 57 against 23 and 21.
Both rules were relaxed together, so their shares are unknown. One calm pair then had 18 ms against the first version's 25, and 29 against 56 for the merchant.

A throwaway switch then turned the final turns and scan threads off in one binary, for six alternating pairs of 7 s:

| | p99 of all checkouts, ms | Of the largest merchant's, ms | Staleness p99, ms |
| --- | --- | --- | --- |
| On | 26, 36, 15, 37, 53, 32 | 49, 86, 30, 69, 86, 52 | 45, 60, 19, 90, 56, 27 |
| Off | 122, 14, 9, 43, 37, 43 | Timeout, 21, 15, 61, 64, 62 | 655, 20, 15, 31, 28, 35 |

Each side was better in three pairs, and the noise exceeds the difference. But the merchant's p99 and the staleness were higher in four, so a cost is not excluded.

## Splitting at saturation

A hub is proposed if, over 2 s, it has half of its partition's updates and a quarter of `hub_split_updates_per_second`, and the replica spends two thirds of the time on epochs that take over 20 ms.
A quieter hub would be [merged](hub-merging.md) again. A replica behind the closed epoch proposes nothing, since one slow machine throttles nobody. New edges count only if readers cost the writer a quarter of its time:
every import saturates a partition, and a merchant with 20,000 updates/s would stay split after it.

The first rule required that no epoch be applied within 50 ms, and never fired: producers that wait for their acknowledgements leave prompt epochs between their batches.

## Not built

| | Reason |
| --- | --- |
| Reads that do not exclude the writer | The turns reach 199,000 of the limit of 250,000. A costly fold could copy its block into a column batch, and evaluate it without the latch. Scans would then keep the writer's share too, a quarter at 60,000/s. |
| A cheaper preparation of a split | The owner could build its fragment after the cutover, but its reads would meanwhile skip most of the old list. With 130,000 overwrites/s on a million edges, which is above the threshold, staleness p99 was 31 ms before these changes and 32 after. That run did not record the split, and a full-size partition was not measured. |
| Splitting by the rate of inserts alone | It cannot be told from an import. Such a hub is split at `hub_split_degree`. |

A short read still waits for one slice of a scan on its own worker, which is the 3 ms above. The work that a costly function charges is far below its time.
