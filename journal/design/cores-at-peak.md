# Server cores at peak load

## Problem

The production profile took [22.7 cores, against 16.8 at 25a88fa](runs-cluster-version-4.md#the-same-comparison-on-a-quiet-host).

## The two profiles

One run each with `perf`: six servers on 7 CPUs of a busy machine, scale 0.05, 5,000 queries/s and 40,000 events/s.

| Cores | 25a88fa | f4c74ee9 | Cause |
| --- | --- | --- | --- |
| Sequencers | 0.75 | 1.29 | A sixth member; no direct reports and no shared rounds |
| Workers | 1.77 | 2.14 | The witnesses' messages, and more polling |
| Graph hash and index check | 0.02 | 0.35 | 20,000 lookups every 4 s in each of 180 replicas |
| Checksums | 0 | 0.24 | A write hashes its block up to three times, with SSE2 |
| Apply without checksums | 1.29 | 1.14 | |
| All | 4.70 | 6.07 | |

## Changes measured on that machine

| Change | Alone, in single runs |
| --- | --- |
| XXH3 selects AVX2 at run time | Long hashes take 10% of apply instead of 16%. |
| The index check's minimum is per server | Its lookups in property indexes take 0.03 cores on two servers instead of 0.11. The bound of 34 minutes stays; a small partition's cycle is up to ten times longer at 30 replicas per server. |
| Reports go at once only to the leader, and to the others every 30 ms | The sequencers' loops take 0.72 cores instead of 0.92, measured with 50 ms. |
| The file scrubber reads 1 MiB at a time | Not measured |

## Options on an idle 32-core machine

With the changes above, at peak load, with servers on 29 CPUs. One build switched the variant every 3 s, and the last 2 s count. Each cell has
three runs, and a p99 is the mean of two seconds. The order was fixed, and queries grow costlier during a run. Answers were not checked.

| Production, scale 0.25 | Cores | Query p99, ms |
| --- | --- | --- |
| Three workers, polling | 22.7, 21.8, 22.0 | 19, 18, 17 |
| Without polling, as in all rows below | 22.3, 21.6, 21.5 | 19, 19, 19 |
| Apply steps of 1,000 units instead of 2,000 | 22.1, 21.6, 22.0 | 12, 14, 14 |
| One helper per queued epoch | 21.8, 21.4, 21.4 | 13, 18, 14 |
| No witness, as an upper bound | 20.4, 20.8, 20.7 | 10, 13, 12 |
| Two workers, as in all rows below | 21.0, 20.5, 19.6 | 23, 37, 16 |
| Steps of 1,000 units | 21.0, 21.0, 20.3 | 16, 19, 13 |
| One helper per queued epoch | 20.7, 20.4, 19.1 | 26, 29, 17 |
| The read peer as the first witness | 21.1, 20.5, 19.6 | 26, 34, 18 |
| Witness rounds 1 ms apart | 20.8, 20.4, 20.2 | 27, 29, 24 |

| Standard, scale 0.1 | Cores | Query p99, ms |
| --- | --- | --- |
| The former balancer, polling | 14.9, 14.7, 14.9 | 5.3, 6.4, 5.2 |
| Two workers, polling | 15.3, 15.6, 15.4 | 6.1, 7.0, 6.6 |
| Three workers without polling | 15.2, 15.5, 15.4 | 5.1, 5.1, 5.1 |
| Two workers without polling | 13.6, 13.8, 13.7 | 6.2, 6.3, 5.7 |
| One worker without polling | 10.9, 11.3, 10.9 | 18, 54, 26 |

With 16 queries in flight beside peak ingestion, polling gave 15,000 to 19,000 queries/s, against 13,000 to 15,000.

## Decision

Steps have 1,000 units. A worker is added from a utilization of 80% instead of 70%.
Workers poll only while one is active.

## Result

`scripts/bench --profile production --scale 0.25 --seconds 15`, alternately on an otherwise idle 32-core machine. None of 72,270 checked answers was wrong.

| | 25a88fa | d08e08ee | Ratio of the medians | Ratio of the first pair |
| --- | --- | --- | --- | --- |
| Server cores | 16.5, 16.5, 17.1 | 21.4, 20.0, 20.2 | 1.22 | **1.29** |
| Of which sequencers | 1.25, 1.22, 1.25 | 1.87, 1.79, 1.87 | | |
| Query p99, ms | 14.7, 14.5, 22.8 | 13.2, 31.0, 20.7 | **1.41** | 0.90 |
| Staleness p99, ms | 47, 47, 393 | 215, 160, 112 | | |
| Failed queries | 0, 0, 23 | 0, 1, 0 | | |
| vCPU wait, s | 2.9, 0.9, 4.6 | 2.8, 27, 43 | | |

Both ratios should be at most 1.25, and **that is still missed.** Only the first pair is undisturbed; a starved process batches more and uses less CPU.
Staleness p99 is above the 68 to 103 ms of 0738669. The limit on helpers may be the cause, but d08e08ee also has other changes, and none was timed alone.

## Wrong guesses

- Polling looked like 1.8 of the 6 cores, from a run with few events. On the production profile it is 0.4.
- Apply, with the main loops and parsing, takes 10 of the 22 cores, and the workers 9 to 10. The workers are only half busy while the median is 5 ms. A step of wide records
  probably outlasts a reader's spin of 80 µs, so that the worker sleeps; the sleeps were not counted.
- Fewer witness messages gain nothing measurable, although no witness at all gains a core.

## Not built

The gains are estimates from the profiles.

| Option | Cores |
| --- | --- |
| One hash per changed block and epoch; one search of the id index per write | 0.15 each |
| Decoding and prefetching before the latch is taken | 0.2, and a shorter tail |
| Periodic probes that share an entry's Raft round | 0.1 |
| Waking only those workers that wait for the view | 0.1 |
| Populating undo chunks at once | 0.05 |

Beside the checksums, no function has 7% of apply. So 12 cores need a write that touches less than a whole block, and reads that do not wait for a latch.

## The limit on apply threads was withdrawn

With it, the production profile's staleness p99 was 215, 160 and 112 ms, against 68 to 103 ms before. The cause was not isolated, but this limit is the one change that delays a backlog
on purpose, and 0.3 cores do not justify that risk. Its code is in `eed6cddc`.
