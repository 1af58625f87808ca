# The epoch protocol

## Problem

A query must see one prefix of the input on every partition, within 100 ms of its arrival, while nodes fail. An edge
has two halves on two partitions.

## Reading

Only excerpts were available, not the papers.

- **Kineograph** (EuroSys 2012), from the seminar slides by [Zuhair Khayyat](https://www.slideshare.net/slideshow/kineograph/16805423) and
  [Lin Qian](https://de.slideshare.net/lqmike/kineograph-taking-the-pulse-of-a-fastchanging-and-connected-world). Several ingest nodes number their
  transactions and send the operations straight to the partitions. A progress table records how far each ingest node's transactions have arrived, and
  a snapshot is a vector taken from that table. There is no global order.
- **CockroachDB**, from the opening of [An epic read on follower reads](https://www.cockroachlabs.com/blog/follower-reads-stale-data/): a read
  that accepts a slightly old timestamp can be served by any replica, without coordinating with writers. The RFC on closed
  timestamps was not available.

We keep the progress table and reads at any replica, but turn the order around: the cut is decided first, in one replicated log, and the table
only says when a cut is saved. A crashed ingester then leaves nothing to roll back, and a snapshot is one number.

## Who slices an epoch

| Option | Consequence |
| --- | --- |
| The gateway encodes a batch into one slice per partition (the first design) | A partial replay, or a hub split between encoding and sealing, sends the batch back for re-encoding. Slices need ordinals to merge broadcasts. The log holds each edge twice, and a hash per event. |
| **The log holds each event once; every member slices a committed entry with that epoch's catalog** | A partial replay drops leading records. A slice is in order by construction. The conflict hash is that of the record's bytes. Each member repeats the slicing. |

The second was chosen for having fewer states; the first was not built. The repeated work is affordable: at 1,000,000 events/s in one stream the busiest
of five members used 0.60 cores in total, with entries above 128 KiB sliced on worker threads.

## Closing

Storage nodes report to the member that feeds them, and members exchange the reports all-to-all. Routing them only to the leader would send fewer messages,
but a new leader would start with an empty table, closing would pause during an election, and followers could not trim their logs by themselves.

"Closed" is a fact about the past, so anyone who knows it can pass it on: log entries, members and subscribing gateways all do. That is why the closed epoch
does not go back after a failover, without a quorum round before each announcement.

**Tried and reverted** (commit 0c0b942): sending reports to the leader every millisecond and to the others every 20 ms. `send` was 27% of the members'
profile, and the guess was that the exchange caused it. With 180 storage processes the five members used 0.83, 0.87 and 0.87 cores before, and 0.88, 0.83 and 0.78
after, in alternating runs. That is within the noise. The reports of one epoch probably arrive in a burst that the 1 ms gathering already merges.

## Acknowledging only what a restart remembers

Passing it on fails when everyone who knows it stops. After a restart of all sequencers and gateways, with one partition still down, the closed
epoch was the one in the last log entry, and a default read could miss acknowledged events. A new simulated fault and check showed that in
163 of 1,000 seeds.

| Option | Cost |
| --- | --- |
| Publish a closed epoch only after an extra Raft entry records it | One more commit in every epoch, added to staleness and to `min_positions` reads; entries that are not epochs |
| After a change of leader, read no epoch below the last committed one | No latency, but while a partition is down default reads would be unclosed, or fail |
| **Queries read the closed epoch; acknowledgements wait until an entry records it** | Only acknowledgements wait |

Every entry already carries the closed epoch, so the third needs no new durable state. Under load the next epoch recorded the close. If no events
waited, the leader sealed an empty epoch at once; cluster version 4 has [close records](close-records.md) instead. A gateway serves nothing until its feed has reached the epoch of its first confirmed probe;
`epoch_saving.pml` fails without either rule.

On the default local cluster, the median acknowledgement of a lone event went from 3.9, 4.7 and 3.2 ms to 4.8, 4.7 and 3.9 ms in alternating runs,
and back to back from 3.4, 3.4 and 2.4 ms to 4.8, 3.5 and 2.9 ms. With 180 storage processes at peak, the median acknowledgement comes 10 to 30 ms after
a query first sees the event; it cannot exceed one epoch interval and one commit.

An epoch that was read as closed but never acknowledged can still be forgotten by such a restart. A session that needs it passes `min_epoch`.

## The epoch interval

An epoch costs every storage process a wake-up, a write, a sync and a report, whatever its size. All runs in this file are single runs of 4 to 10 s on a
32-core machine that had other work, with 250,000 events/s and one disk.

| 180 storage processes, 5,000 queries/s | Staleness p50 | p99 | Cores: storage | sequencers |
| --- | --- | --- | --- | --- |
| 40 µs per server (7 ms, stretched by the latency rule) | 26 ms | 43 ms | 11.1 | 1.50 |
| 140 µs (25 ms), six runs | 26-29 ms | 39-56 ms | 5.8-6.4 | 0.78-0.88 |
| 280 µs (50 ms) | 41 ms | 67 ms | 4.4 | 0.56 |

Below 25 ms, more epochs buy no freshness, because the syncs queue on the disk. The default is 200 µs per server, between the last two rows. With 990 storage processes
(200 ms) staleness p99 was 348 ms and the busiest member used 0.19 cores, so relays are not needed.

Counting only processes was wrong for 180 replicas on 12 processes: at 2.4 ms the members used more CPU time than with 180 processes. A second term, 50 µs per replica, gives 9 ms there.
In three alternating pairs at 20,000 queries/s the members used 2.54 and 2.03 cores without it, and 1.76, 1.64 and 1.48 with it. (In the third run without it, other work
saturated the machine.) Median staleness was 13-15 ms without it and 17-26 ms with it. The machine was too noisy to show an effect on query latency.

The interval is also at least a third of the smoothed time from sealing to closing, which backs off when the disk or the cores are saturated. The first epoch after a pause
is sealed at once, so a lone request never waits for the interval.

## Throttling

The design proposed a rate limit that follows the slowest partition's measured rate. On paper that spirals down: a slow disk raises the lag without limiting the
throughput, the limit drops below the current rate, and the next measurement is lower still. So the limit is a window instead, as in TCP: a partition's backlog may be what it applies in
500 ms, and at least 8 MiB. Every report opens the window by what was applied, so no ramp needs tuning. In `throttle_test.cc`, twice the capacity is admitted at 100% of
capacity with a 500 ms lag, and a report delay of 700 ms does not throttle 11 MB/s.

Two cases needed more:

- One large epoch takes longer to apply than the 250 ms after which a partition counts as stalled and leaves rate control. Epochs are therefore sealed at 4 MiB, and the stall
  timeout grows by 200 ns per byte of the awaited epoch.
- The successor of a throttled batch would time out as `SEQUENCE_GAP`, which a client does not retry. For 15 s after any throttling it gets `THROTTLED`.

## Exactly once without speculative state

The leader tracks only positions ahead of the committed state. A batch that overlaps uncommitted events waits one commit and is then compared with committed hashes. A
deposed leader therefore cannot report a false conflict, and nothing is rolled back when it steps down. The hashes are 32 bits: one differing event is missed once in 4 billion
times, and a stream costs 400 KB instead of 800 KB.

**A bug that only the benchmark found.** The waiting batch blocked its whole stream. With the leader paused, staleness reached 1.7 s although the election took 0.37 s: the producer had
repeated about 40 batches through another gateway, and each duplicate cost one epoch of 36 ms. Three guesses were wrong (storage nodes switching to the paused member, the throttle, the load driver's
connections) before a log of every arriving batch showed the position advancing by one batch per epoch. The exact successor now passes waiting batches. In the regression test, 50 batches that are each sent twice
took 50 epochs and now take one. The simulation could not see this, because it checks answers and eventual progress, not speed.

After that fix, 17 runs on 180 storage processes paused or killed the leader while other work kept the machine's load average between 70 and 170. In 12 of them no query failed, and staleness in the worst second was
496-868 ms with a pause and 182-260 ms with a kill. The other five had 67 to 169 failed queries and 0.9-1.9 s. CPU starvation is the likely cause, but that was not shown.

## Trimming

A snapshot is taken exactly where the log is cut, as in plain Raft. Snapshotting the newest state and keeping older entries for storage nodes would shorten restarts, but a follower that
installed such a snapshot would count toward commits without holding entries that a stalled partition still needs. The cut lies a retention period in the past, so members keep a copy of the
state every 5 s. The copies share their hash blocks, and only the one that is used is written.

The cost is that the disk holds a retention period of input, also during a bulk load, and that a restart reads all of it.
