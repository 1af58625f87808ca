# Checks of the last fixes before 0.3.1

Other model testers read each group of fixes, and ran it as separate processes on a busy machine. Most groups had caused a bug, each of which has its entry.

| Fixes, and the build | What held | Finds |
| --- | --- | --- |
| WRONG-453, PROMISE-411, the undone CRASH-98, CRASH-365, CRASH-433, CRASH-452, CRASH-474, R39 and WRONG-84; `70df7277` | 95,237 pipelined checkouts with 228 closed connections lost and repeated nothing. 5,985 retries under memory throttling matched a model. 123 rounds of random `EIO` and 10 drains of a sole replica left exact sums. The deepest stack of a Kafka thread was 240 of 512 KiB. | CRASH-530, PROMISE-531 |
| The import's key lookup and records; `9eeb3f0d` | 100 random histories of daily sums, with 2,217 commands of which 233 were killed, had no wrong sum and no refused repeat. | WRONG-560 to WRONG-563 |
| WRONG-465 and LOSS-464; `4a9c44a6` | 1.38 million messages under reassignments, restarts and takeovers, and 1,586 transactions with fencing and timeouts, matched the producers' records. An unpatched consumer read 636 aborted messages, and the source none. | CRASH-570, PROMISE-571, CRASH-572 |
| CRASH-450, CRASH-451 and PROMISE-454; `69833f18` | 73,657 answers in 12 histories with 51 stalls, 24 schema changes and two splits equalled a model. At twice the capacity, about as many requests were answered in time as by 0.3.0. | CRASH-590 |
| WRONG-541, WRONG-560 to WRONG-563, WRONG-580, CRASH-530 and PROMISE-531; `8a46ceed` | 30 histories of sums had no wrong one. None of 120 histories with `--id-from` had more duplicates than with 0.3.0. Nine backups from all phases of an upgrade were restored. | WRONG-620, WRONG-621, CRASH-622 |
| CRASH-590 before its last edit, WRONG-620, WRONG-621 and CRASH-622 | 82,568 answers in 12 histories with 31 stalls equalled a model. | CRASH-650, CRASH-651 |
| CRASH-570, PROMISE-571 and CRASH-572; `eb591184` | 2.85 million messages in seven runs with faults had no wrong result and no wrong age. | PROMISE-610, which 0.3.0 has too |

The first `--id-from` import after an upgrade took 5.8 s instead of 3.3 s for a million Parquet rows, and 12.1 s instead of 6.4 s for 1,200 files, in one run each.

## Not tried

- No other tester has tried the fix of PROMISE-610, or that of PROMISE-526.
- R39's 103 changed results, of 20,000, were not compared with a build of 0.2.1 by that tester.
- `backup recover` of the files of 0.3.0 without a current sequencer. By reading, its backup needs cluster version 5 if there were checkouts.
- Why the aggregates' memory falls by only 1.2 MiB/s after a stall.
- Read errors during a bulk load, and a move whose aggregates do not fit in memory.
- A start time inside a Kafka transaction, and `DeleteRecords` inside an open one.
