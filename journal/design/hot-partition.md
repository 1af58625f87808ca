# A partition whose hub is read and written at high rates

## Problem

[At three sites](cluster-runs-0.3.0.md#the-limit-is-one-partition), the partition of the largest merchant applied 19,000 records/s, and throttled all ingestion. Four variants of the latch's fairness had failed.

All figures below are from six CPUs of a busy machine, where equal runs differed by up to half in CPU time. One server has four workers and eight partitions, with the checkout profile at scale 0.02.
The hub has 70% of the payments and checkouts, and 32,000 of 45,000 events/s. A run lasts 5 s. Timers and switches are in `b78e6d72` and `13f0157e`.
At [three sites](three-sites-after-the-hot-partition.md#the-limits), this partition still limits ingestion at 400,000 events/s.

## Where the latch's time went

At 3,000 checkouts/s, with 15% of them failing, as shares of one second:

| Holder | Share | Of which in sections above 200 µs |
| --- | --- | --- |
| Readers asleep on the list's mutex | 53% | 39% |
| Readers that hold that mutex | 31% | 14% |
| of which evaluating corrections, 1.2 million a second | 10% | 7% |
| Readers in a sliding window, which also takes that mutex | 16% | 13% |
| The writers of all partitions, with their waits | 33% | 9% |

The writer needs about 4 µs per record, or 15% of the hub's latch. The tiles need 3% to follow its changes, and 35 µs of the mutex per checkout, which would allow 25,000 a second. So the latch had enough time, and three mechanisms wasted it:

1. **Late reads make later reads.** The hub logs about 75 changes per millisecond. A read behind the tiles reverted all of them since its epoch, for each shape, under the mutex. At 2,000 reads a second,
   a mean lag of a few milliseconds fills that mutex. Several gateways and rounds cause such a lag by themselves.
2. **The writer waited for the whole convoy** on that mutex after every five records.
3. **After each suspended read, the writer gave up its thread.** It continued after two wake-ups. Beside other processes, its threads waited 80% of the time for a CPU, and applied 40 records per wake-up.

The first two explain why a fairer latch failed: a faster writer lengthens the corrections. The third explains why holding it longer lowered the rate: more reads were suspended.
That is an inference from this machine. A switch that moves each read back by up to 20 ms gave the cluster's symptom: 10,000 events/s.

## Design

| Change | Why |
| --- | --- |
| **Versions of merged tiles.** A read at least 32 changes behind starts from the nearest stored aggregate of its key range, and stores its own. | Each change is reverted about once. |
| A step moves a version by under 1,024 changes. | No section takes milliseconds, and distant reads share their progress. |
| A reader spins for 10 µs on a list's mutex, and then is suspended. | It leaves the latch, and its worker serves others. |
| The suspended reads of a partition are retried until one fails. | A locked latch costs one attempt per 30 µs instead of one per read. |
| The writer decodes and prefetches without the latch. | That is a third of its time, and longer than a reader's spin. |
| It keeps its thread for the readers' turn of 50 µs, and spins 300 µs before it sleeps. | See the third mechanism. |
| After a slow reader it skips admissions, for about as long as it waited. | Other slow reads cannot reduce it to five records per wait. |
| A subquery that meets a writer for 80 µs returns to the coordinator. A batch that finds no unlatched copy of replicated values is suspended. | Both slept. |

A version is a tile of an older epoch, and no result: it holds all edges of its key range, with their range of times, and serves any window that contains or avoids that range. The read still scans the ends of its window,
and subtracts its excluded edges. A step therefore merges only tiles on one side of the window's bounds, and ends at a gap. The versions of one shape take at most 256 KiB.

| Not built | Reason |
| --- | --- |
| Reads that do not exclude writes | Blocks, dictionaries and node tables all change in place. The writer needs only 15% of the latch, and the corrections would have remained. |
| Splitting a hub by its reads | Every read would ask all partitions. |
| A mutex for each shape | The list's mutex is 15% busy at 2,000 checkouts/s. |
| A version of every node of the tree for every epoch | Lists without late reads would pay for it too. |
| Stored counts of a sliding window | That is an earlier result. |

## What each change gains

2,000 checkouts/s beside 75,000 events/s, 60,000 of them on the hub; two runs each. A row adds its change to the one above, unless it says otherwise.

| Variant | Events/s | Query p99, ms | Staleness p99, ms | Suspensions per second |
| --- | --- | --- | --- | --- |
| Before | 56,000; 52,000 | Timeout | 1,490; 2,920 | 164,000; 181,000 |
| Versions | 75,000; 61,000 | 109; timeout | 672; 1,900 | 163,000; 188,000 |
| Retries by partition | 63,000; 73,000 | 162; timeout | 1,160; 967 | 68,000; 88,000 |
| No sleep on the mutex | 74,000; 75,000 | 74; 14 | 647; 62 | 30,000; 16,000 |
| The writer keeps its thread | 75,000; 75,000 | 42; 118 | 99; 885 | 37,000; 49,000 |
| Prefetching without the latch | 75,000; 75,000 | 29; 13 | 55; 19 | 28,000; 11,000 |
| Instead of that: no admissions within a step | 75,000; 75,000 | 27; 22 | 26; 19 | 27,000; 22,000 |
| Instead: none for as long as the last wait | 75,000; 75,000 | 44; 23 | 77; 28 | 34,000; 21,000 |

The last three are equal within the noise. In calmer runs, admissions with the prefetching had about half of the suspensions of a step without any, so they stay until a reader is slow. A first drain timeout of 100 µs instead of 40 changed nothing measurable.
Keeping the thread, alone and beside other processes, raised one partition from 8,800 to 21,500 events/s, and its failed checkouts from 12 to 31%.

With each read moved back by a random time, at 2,500 checkouts/s:

| Up to | Variant | Events/s | Query p99, ms | Failed |
| --- | --- | --- | --- | --- |
| 20 ms | Without versions | 10,000 | Timeout | 72% |
| 20 ms | Without versions, with skipped admissions | 16,000 | Timeout | 74% |
| 20 ms | Final | 45,000; 45,000 | 11; 10 | 0 |
| 60 ms | The first design of versions | 23,500 | Timeout | 49% |
| 60 ms | Final | 45,000; 45,000 | 26; 36 | 0 |
| 100 ms | Final | 45,000; 45,000 | 14; 23 | 0 |

## Result

Three runs of `b49d1c7b`, and then three of `225fb1c6`, which also has other changes of the same day.

| Checkouts/s | | Failed | Query p99, ms | Events/s | Staleness p99, ms |
| --- | --- | --- | --- | --- | --- |
| 3,000 | Before | 23; 40; 32% | Timeout | 45,000; 44,000; 44,700 | 1,210; 1,410; 1,290 |
| | After | 0; 0.4; 0% | 7; 25; 14 | 45,000; 45,000; 44,900 | 13; 24; 19 |
| 4,500, which fills the CPUs | Before | 64; 60; 59% | Timeout | 37,500; 35,900; 36,800 | 1,980; 2,200; 2,080 |
| | After | 0; 4; 39% | 17; timeout; timeout | 45,000; 45,000; 44,700 | 21; 62; 154 |

Three runs of 30 s at 3,500 checkouts/s kept 45,000 events/s; the checked one had no wrong answer among 85,923, and no sleep on a latch. 0.6 to 3.8% of their checkouts failed, in a few separate seconds.
So did 0.4% in a run whose hub had 1% of the loaded payments, and the workers waited for a CPU for up to a quarter of the time, so the cause of those seconds is not known.
On the production profile with one partition, workers slept 31 times in a run before, 220 times with skipped admissions, and never once batches were suspended. None of 60,465 answers was wrong.
With 20 partitions, the standard and production profiles showed no loss beyond the noise.

## Failures

- **The first design of versions** reverted all changes in the old way if the nearest version was over 4,096 changes away. That took 3.7 ms, ended at an arbitrary key, and so missed the versions in its next step too.
  Ranges that ended with the step's budget missed them as well, and so did those with one old row outside of the window. Such a row now ends the range.
- **A read never arrived** if a version that its window could not use was nearer than the one that it had just stored. The random test found that before it was committed.
- **Prefetching without the latch, alone,** made the tests with a reader that never pauses take 4.7 s. With skipped admissions they take 0.3 s.

## Left open

- A sliding window still moves to each read's epoch, under the list's mutex. With reads spread over 100 and 200 ms, that took up to 28 and 36% of the time, and some runs overloaded the CPUs. Ingestion kept its rate.
- An aggregate of more than 16 KiB has no versions. A late read of a maximum that most inserts change was not measured.
- A worker can still sleep while the table of replicated values grows, and when a single row needs such a value while all partitions of its server are latched.
- A preempted reader still stops the writer. With more busy threads than CPUs, 60,000 events/s on the hub fell short in some runs.

## Tests

`tile_versions_test.cc` counts the evaluations of late reads and of each step, and compares random windows and epochs with scans. Two of five planted defects survived its random history, and got their own cases.
The other tests count retries, thread runs and skipped admissions, or would hang on a sleeping reader. Each fails without its change.
