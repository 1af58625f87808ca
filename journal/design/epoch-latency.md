# From acceptance to a readable epoch

The figures are of code that led to [commit 25a88fa](unreleased-work.md). The current code has its histograms, its threshold for pacing and its changes to apply.
Direct reports and shared rounds were [written again](close-records.md). Previews, the rule for empty epochs and entries in parts exist only in that commit.

## Problem

On twelve virtual machines staleness p99 was 160 to 400 ms, against a target of 50. No metric said where the time went,
so each stage got a histogram first. Means in ms at peak load, from single runs on different sets of machines:

| Stage | Metric | Before: two runs, the first at scale 0.1 | After: two runs at scale 1 |
| --- | --- | --- | --- |
| Read the body | `ingest_receive_seconds` | 2.6, 2.6 | 3.0, 3.3 |
| Parse | `ingest_parse_seconds` | 1.4, 1.5 | 1.4, 1.4 |
| Wait for predecessors | `sequencer_hold_seconds` | 0.5, 1.2 | 2.6, 0.8 |
| The first batch waits for the seal | `sequencer_seal_seconds` | 6.4, 8.5 | 4.7, 4.7 |
| Commit | `sequencer_commit_seconds` | 11.0, 14.2 | 11.1, 8.8 |
| Close | `sequencer_close_seconds` | 19.8, 23.8 | 11.5, 9.7 |
| Of which apply, beside the sync | `storage_apply_seconds` | 1.4, 1.6 | 1.2, 1.1 |
| Staleness p50; p99 in the client | | 62; 91 (first run) | 55; 164 and 50; 79 |

A one-way trip under load takes about 2.6 ms, and more with an epoch's 80 KB, because each machine's tunnel is close to
one core. Trips and packets are the cost; disks and apply are not. The "after" runs precede the last two rows of the next
table.

**The target is still missed.** The client's figure includes its 5 ms batches, its trip to a gateway and a query, whose
median is 10 ms. With a lower query rate and an interval of 4.5 ms, p99 was 55 ms.

## Changes

`epoch_latency_test.cc` runs 5 sequencers, 12 gateways and 12 storage servers. Its trips have a median of 1 ms and a p99
of 5 ms, and cost neither CPU time nor bandwidth. Trips are counted from the gateway that has the events.

| Change | Trips | Median, ms | Messages among members per epoch |
| --- | --- | --- | --- |
| Before | 8 | 16.3 | 76 |
| Storage servers report to the leader | 7 | 14.4 | 31 |
| Periodic probes use the next entry's round; a follower replies once per entry | 7 | 14.4 | 15 |
| Slices travel during the commit | 6 | 13.6 | 16 |
| No empty epoch while epochs overlap | 6 | 13.6 | 16 |
| A stall below 250 ms is not paced | 6 | 13.6 | 16 |

- **Direct reports.** Reports went to the feeding member, which forwarded each to four others. That path remains at one
  message per 50 ms, so epochs close when the leader is down, or unreachable for the storage servers (116 ms in the
  test). Above 64 storage servers the members batch the reports as before; that limit is an estimate.
- **Previews.** A member slices an uncommitted entry and sends the slices with the chain hash that the epoch will have. The
  leader's commit notice names that hash, so a preview of a replaced entry never matches. Nothing is applied or logged
  earlier than before. With the comparison removed, 21 of 100 simulation seeds fail.
- **Empty epochs.** The leader sealed one at each close, to record it. With batches 5 ms apart, a third of the epochs on
  the virtual machines were empty. The simulated stream has an event every 2 ms, so it shows no gain.
- **Pacing prolonged stalls.** The p99 of 164 ms came from one second. 290 ms of events were held for over 50 ms and 140 ms
  of events for over 100 ms. That is what [catching up at 150%](failover-latency.md) makes of a stall of 150 ms; the
  cause of the stall is unknown. Pacing stays for elections and longer stalls. In four pauses of the leader each, on 4
  cores, the worst second's query p99 was 7 to 22 ms at 150% and 22 to 46 ms at 400%.
- **Six epochs in flight** instead of three, since a third of the closing latency exceeded the interval.

## Rejected

| Option | Result |
| --- | --- |
| An interval of 4.5 ms instead of 9, on the virtual machines | The seal came 1.7 ms sooner, and commit and close 2.5 ms later. That run also had fewer workers. |
| 5.4 ms on 16 cores of one machine | p50 11.1 to 11.8 instead of 12.5 to 12.9 ms, but p99 20 to 22 instead of 18 to 19 ms, for 1.4 more cores |
| Followers acknowledge to each other, and learn of commits by themselves | Not built. It saves the same trip as previews, but a follower could know of a commit before the leader, which breaks the freshness probe. |
| Helpers of apply without `SCHED_BATCH` | Apply took 2.18 instead of 2.25 ms |
| `O_DIRECT` or `fallocate` for the WAL | 130 to 260 µs of CPU time per synced write of 48 KB in all variants, on a busy host |
| Cubic instead of BBR | No gain. The first guess, that TCP sets the tail, found no support. |

## CPU time per epoch

With 3,000 events/s in 110 epochs/s, six servers and five sequencers used 2.05 cores before and 1.69 after (one run each,
busy host). The members' loops went from 0.60 to 0.40, and the workers from 0.40 to 0.31, because they get the view's
changes once per closed epoch. The rest is 18,000 wake-ups per second, with no dominant function. At peak, apply takes
about 2.5 cores more. The graph hash now samples at least 8,000 elements per round instead of 50,000, and maintenance
wakes helpers only when it is behind; neither was measured alone.

## Capacity

An event costs about 11 µs, more than half of it in apply, and 11 logs write 35 bytes of it each. So 2 million events/s need 22
cores and 770 MB/s of synced writes, on a disk that gave one writer 620 MB/s. That rate was not run. On 16 cores, at scale
0.05 beside 5,000 queries/s, in single runs of 4 s without the oracle:

| Events/s | Round of parallel apply | Cores | Helper wake-ups/s | Apply, mean | Staleness p99 | Query p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000,000 | 1 ms | 12.2, 12.1 | 12,800 | 5.2, 5.4 ms | 78, 58 ms | 5.6, 5.4 ms |
| 1,300,000 | 1 ms | 14.6 | 15,500 | 29 ms | 158 ms | 11 ms |
| 1,300,000 | Up to 8 ms | 14.1 | 8,100 | 14 ms | 139 ms | 16 ms |

Servers without workers keep the short rounds, because their reads wait for the loop. They fell behind at 1 million
events/s and 20,000 queries/s with 4 cores unused, since helpers run only while the loop applies too. Apply that is
independent of the loop would need latches in checkpoints, hashing and reports.

## Large entries

A follower copied a 65 MB entry in one iteration. Entries of 8 MiB or more now travel in parts of 1 MiB. In three
alternating runs on a busy host, the followers' longest iteration was 54 to 76 ms before and 19 to 24 ms after, which is
probably the hashing of the committed entry. The leader still copies the batch twice, in iterations of up to 54 ms.
