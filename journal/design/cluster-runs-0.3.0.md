# Full size, three sites and a soak

## Questions

1. Does this code load and serve 12 billion edges? One machine holds 600 million. The [earlier run](full-size.md) preceded the memory and disk budgets, the age witnesses and the new bulk load.
   With one replica the graph takes about 540 GB, and a partition needs 16 GB of disk while it loads. The smallest cluster is therefore one machine with 16 GiB for each of 60 partitions, besides sequencers and drivers.
2. How many checkouts per second do three sites hold at a p99 of 20 ms, through the loss of one? One machine saturates at 6,000/s, so it cannot show what limits 24 servers, nor a failover under such a load.
   At 2 ms each, the target of 100,000/s cannot fit into 192 cores; the run is to find the rate that does.

Both ran on AMD EPYC virtual machines with a tunnelled network, with the defaults of `config generate` and TLS. The hosts were oversubscribed: the hypervisor withheld
up to half of a machine's CPU time. Every figure is from one run.

## 12 billion edges

Commit `86b8fdd7`, standard profile, 60 partitions × 1 replica on 60 machines with 4 cores and 16 GiB, and five sequencers on their own machines. 61 processes loaded the graph.
One driver sent the events and 1,000 queries/s, and six others the remaining queries. Idle round trips had a p50 and p99 of 6.9 and 22 ms for one pair of machines, and 2.2 and 4.1 ms for another.

| Figure | Measured |
| --- | --- |
| Load | 460 s, of which 211 s sending. One partition took 68 s to build and 34 s for its checkpoint; the slowest machine set the end of each step. |
| Peak disk space; checkpoint | 17 GB; 6.6 GiB per machine |
| Resident memory | 8.4 to 9.0 GB per server; 43.4 bytes per edge |
| Restart after SIGKILL, with 88 MiB of WAL | 14.3 s, of which 10.4 s for the checkpoint |
| Checked answers; wrong | 84,511; 0 |

| Beside 250,000 events/s | 40,000 queries/s for 200 s | 10,000 queries/s for 40 s |
| --- | --- | --- |
| p50 by driver, ms | 18 to 27 | 16 to 18 |
| p99 of the answered queries, by driver, ms | 111 to 141 | 93 to 98 |
| Failed queries | 3.3% | 1.1% |
| Staleness p99 | 3.9 s | 0.55 s |
| Storage servers' cores | 51 | |
| Withheld cores per machine: mean; worst | 0.52; 1.95 | |

So it loads and serves, and misses the p99 of 50 ms by far. Nearly all failures were `UNAVAILABLE`: a partition's only replica had been silent for a third of the timeout
([hedging](hedging.md)). Seven machines lost more than a core. The servers used under one of their four, and a quarter of the query rate changed little, so the stalls of the hosts are the probable cause.

**Wrong guess:** that one replica suffices for the p99. It leaves nothing to hedge to, so the worst of 60 hosts sets the tail. The earlier run had three replicas and a p99 of 34 ms, and this run cannot say whether the code has become slower.

## Three sites

Commit `bd7ed2fc`, checkout profile at scale 5, 60 partitions × 3 replicas on 24 machines with 8 cores, eight in each site, with round trips of 30 ms between the sites. Each site had two drivers, and one more sent the events.
An idle round trip inside a site had a p50 of 3.2 to 3.8 ms and a p99 of 7.7 to 15 ms. The hypervisor withheld 1.1 to 1.5 cores per machine on average, and 4.8 on the worst, while the servers used 0.7 to 2.9.
The load took 159 s, and the graph 104 bytes per edge and replica.

| Checkouts/s; events/s offered | Seconds | p50 by driver, ms | p99, ms | Failed | Events/s acknowledged | Staleness p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 12,100; 400,000 | 25 | 61 to 164 | The timeout of 200 | 2 to 26% | 189,000 | 22 s |
| 100; 400,000 | 20 | 35 | The timeout | 1.3% | 397,000 | 2.0 s |
| 3,100; 25,000 | 25 | 36 to 50 | 150 to the timeout | 0.2 to 0.9% | 25,000 | 0.39 s |

No rate met 20 ms. A feature with one hop had a p50 of 11 ms, and `ring_merchants` 59 ms. A checkout reads all eight servers of its site in several rounds, so it waits for the most starved one each time.
Its operators took 2.2 ms of CPU on average.

A run of 780 s with 6,100 checkouts/s and 100,000 events/s had the faults. The cells are the median of the one-second p50s and p99s in ms, and the share of failed checkouts, of one driver.

| Phase | West | Central | East |
| --- | --- | --- | --- |
| Healthy, 32 s | 33, 81; 0.2% | 88, timeout; 7.8% | 46, 113; 0.2% |
| A server in the central site is dead, 110 s | 29, 84; 0.6% | 101, timeout; 5.1% | 47, 120; 3.1% |
| Its replicas are being rebuilt, 80 s | 24, 56; 0.9% | 90, timeout; 2.8% | 41, 95; 0% |
| The east is cut off, 295 s | 69, 199; 5.2% | 116, timeout; 19% | All fail |
| It has returned, 220 s | 59, timeout; 5.9% | 151, timeout; 29% | 170, timeout; 45% |

- The stream ended at exactly the last of its 94,909,447 events. None of 224,709 checked answers was wrong.
- The dead server's seven replicas were rebuilt in its site within 201 s of its death, 120 s of which are `rebuild_delay_ms`.
- Each of the first ten seconds after the cut had acknowledgements. The leader had been in the east, but handed over 0.1 s before the cut, so this does not show the failover of a leader. Leadership moved eight times in 17 minutes.
- With a site gone, every remaining replica must apply each epoch. Two of the remaining machines lost 3 to 4 cores, and ingestion was throttled; the producer fell up to 78 s behind. It also sent batches again after 7,634 stalls of 400 ms or less, which may have added to that.
- All 60 replicas of the returned site served within 223 s.

The hedge delay was twice the 95th percentile over all local replicas, so one slow server of eight raised it: three gateways had 58, 214 and 349 ms, against a timeout of 200.
The delay [now ignores such a server](hedging.md#a-minority-of-slow-servers), although a substitute 30 ms away in each of three rounds is no faster than it was.

### Second attempt

The first left two things open: the loss of the site that has the leader, and the rate on hosts that are less starved.
It used `7ce944aa` on new machines of the same kind, with the producer in the east. Idle round trips inside a site had a p50 of 2.1 to 3.1 ms and a p99 of 3.3 to 5.7 ms.
The hypervisor withheld 0.4 cores per machine on average, and at times 3.3 to 4.6 on one in the west. The load took 119 s. None of 83,679 checked answers was wrong.

The west had the leader, and was cut off for 30 s at 6,100 checkouts/s and 100,000 events/s. A new leader was elected after 0.7 s, the slowest acknowledgement took 909 ms, and the stream ended at its last event.
The surviving sites' drivers kept their own rate; the west's clients did not move to them.

| Median one-second p50, p99; worst p99, ms | West | Central | East |
| --- | --- | --- | --- |
| Before | 24, 56; 172 | 13, 31; 54 | 14, 30; 44 |
| The first 3 s of the cut | Failing | 13, 44; 72, none failed | 14, 28; 37, none failed |
| Its remainder | All fail | 12, 30; 59, none failed | 14, 32; 141, none failed |
| After it | 20, 52; timeout | 24, 102; timeout, 0.2% failed | 15, 32; timeout, 0.3% failed |

### The limit is one partition

At 12,100 checkouts/s, the p50 was 27 to 54 ms, and only 233,000 and 182,000 of 400,000 events/s were acknowledged in two runs, although most machines were two thirds idle.
The partition of the largest merchant, which is not split at 5 million edges, applied 19,000 records/s. Its server took 290 ms for an epoch and a neighbour 6 ms, and half of its reads were suspended on the latch.
Five workers read that partition, and its writer admits them every five records and then waits until all have left.

**Wrong guess:** that the writer only needs a fair share of the latch. Commit `7d732677` switches among these variants every 10 s; each has 16 s of one run. The figures are those of a driver in the east.

| The writer, after waiting for readers | Events/s | p50; p99, ms | Failed |
| --- | --- | --- | --- |
| Admits them again at once, as before | 195,000 | 25; 87 | 0.1% |
| Keeps the latch for as long as it waited, up to 0.5 ms (a run of its own) | 162,000 | 31; 127 | 0.2% |
| The same up to 1 ms, and remembers how long readers take to leave | 149,000 | 56; timeout | 8.6% |
| Keeps it four times as long, and blocks new readers for 1 ms | 149,000 | 64; timeout | 4.1% |
| Keeps it for 2 ms | 261,000 | 91; timeout | 18% |

No variant was kept. Readers and writer together seem to need more than the latch's time, so the partition needs reads that do not exclude writes, or a split of its hub by read load. Neither was tried. [The cause](hot-partition.md) was later found in the reads.

## A soak on one machine

`scripts/bench --scale 0.04 --partitions 12 --storage-nodes 3 --event-rate 10000 --query-rate 1600 --seconds 2700`, with a timeout of 2 s, at `4926c91c` on a busy machine. The rates are in proportion to the scale,
and the run is longer than the TTL of 30 minutes. No query failed, and none of 45,927 checked answers was wrong.

| Minute | 5 | 15 | 30 | 43 |
| --- | --- | --- | --- | --- |
| Resident MiB of a storage server, mean | 378 | 385 | 404 | 409 |
| Of a sequencer | 135 | 120 | 130 | 139 |

A storage server grew by 1.3 MiB a minute until the TTL had passed, and by 0.4 afterwards, so the run does not prove a plateau. It had no faults.

A second run, of `b49d1c7b`, had `--seconds 4500 --fault kill-storage --fault-at 2400`. Only 8 queries failed, for lost connections, and none of 38,260 checked answers was wrong.
Of the probes with `min_positions`, 333 failed; the busy machine stalled acknowledgements for up to 3.4 s.

| Resident MiB, mean of five minutes from minute | 5 | 15 | 25 | 35 | 45 | 55 | 60 | 65 | 70 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The two servers that kept running | 357, 351 | 369, 364 | 365, 360 | 372, 366 | 379, 365 | 389, 378 | 390, 380 | 390, 379 | 390, 379 |
| The one that was killed at minute 40 | 349 | 363 | 358 | 367 | 367 | 377 | 378 | 377 | 375 |
| A sequencer | 140 | 137 | 126 | 125 | 122 | 136 | 135 | 136 | 139 |
| Epochs/s | 453 | 439 | 380 | 376 | 300 | 464 | 447 | 445 | 363 |

**Memory plateaus, and no leak was found.** From minute 55 on, the servers' slopes are -0.10, 0.10 and 0.05 MiB a minute, and the restarted one returned to the level of the others.
The graph stayed at 210 MiB from minute 10 on, and the versions at 25.5. One server's allocated heap was 71, 76, 75 and 68 MiB at minutes 39, 54, 64 and 73.
Half of that is blocks of 512 bytes, as deques have them, and 9 MiB are buffers of 20 kB.

The rise of 20 MiB before minute 55 came in steps, the largest when the epoch rate rose, and 15 MiB of it lay in mappings with huge pages.
Probably the heap's huge-page arena keeps the pages of its peaks resident; that was not proved.
