# Live traffic first

## Problem

The throttle allows a backlog of 500 ms on purpose, and an import fills it. Epochs apply in order, so a payment waited behind it: its median acknowledgement went from 7 to 513 ms.
Admitting live batches first is not enough, because the queue is behind the log, at the storage servers.

## Design

The leader keeps that queue short for backfill, and limits nothing else.

| Question | Chosen | Not built |
| --- | --- | --- |
| What is backfill? | The producer says so. `import` does by default, and a source for its first backlog ([CRASH-93](../bugs/CRASH-93-catch-up-starves.md)). | Guessing from a request's size or a stream's name. A threshold in messages: at peak, a hiccup of 100 ms is 25,000. |
| Who makes it small? | The leader divides an admitted batch into parts of at least 16 KiB. A source sends batches of that size, since only it knows its offsets. | Small requests from `import`: each thread sends one block of the stream, so only one request could be admitted at a time. |
| How much per epoch? | A budget that grows by 2.5% while epochs close within a target, and shrinks by 10% otherwise | A share of the measured capacity: the throttle learns that only by saturating it, and events differ tenfold in cost. |
| The minimum | A tenth of the admitted bytes; and one part whenever no backfill is unclosed | |

The target is the closing latency without backfill, plus its mean deviation, plus three quarters of the interval or a third of that latency. It needs no setting, and suits
2 ms on one node as well as distant sites. The unclosed backfill is also bounded, so a stall does not pile it up.

A batch is checked once, whole, and its stream's position moves at once. So replays, timeouts and replies work as before, and only the entry into the log is spread.
The remaining parts enter at once before another batch of the stream, or a command such as a schema change. In the gateway, backfill has half of the memory, the queue
for large input, and its own channel to the leader.

Without a live batch for 10 minutes, backfill is not limited. Limiting it always would protect the first payment after such a silence, but cost every first import about 15%.
A restore is marked as backfill only so that it does not count as live traffic; no live stream can write during it.

## Wrong guesses

`BackfillTest` has a storage server that applies a million events per second, 200,000 of them live, and 9 ms epochs. Without backfill, the p99 is 14.6 ms.

| Version | Live p99, ms | Share of the spare capacity | Fault |
| --- | --- | --- | --- |
| Target of one whole interval more | 24.5 to 27.7; 37 at the start | 91 to 93% | The minimum share had accrued before the backfill began, and came as a burst. |
| Baseline lowered whenever the smoothed latency is below it | 76 after a late start of live traffic | | A first sample from behind a backlog was too high. The budget then held the latency there, so it was never corrected. |
| A pause for a new baseline every 64 epochs, with one part in flight | 24.2; 32 to 37 after a late start | 87% | The baseline included that part: 7.5 ms instead of 3.9. |
| **The pause has no part beside a steady stream, and lasts while the samples fall** | 24.3 | 87% | |

The simulation, with a fifth of its small requests as backfill, found that a *live* batch could be divided: a stream is queued with the priority of its next batch, and
another batch can become the next one meanwhile. Three of 1,000 seeds showed it.

## Results

On one node of a busy machine, a lone event's median acknowledgement was 2.6 ms alone, and 8.6 ms beside an import.

Without the limiter and without close records, `BackfillTest` has a p99 of 974 ms.

`scripts/bench --scale 0.005 --seconds 6 --query-rate 500 --event-rate 30000 --backfill 7000000 --no-check`, with twelve processes on 10 CPUs of a busy machine, in single runs:

| | Acknowledgement p50; p99, ms | Imported rows/s | Cores |
| --- | --- | --- | --- |
| No import | 10.5; 15.7 | | 2.4 |
| Backfill | 19.5; 29.7 | 253,000 | 5.6 |
| `--priority live`, as before | 3,604; 3,965 | 753,000 | 9.1 |
| Backfill with half the interval (`fd401dca`), in a noisier run | 23.0; 43.5, against 11.0; 18.7 | 309,000, against 576,000 | 7.2 |

The p99 is 1.9 times that without the import, but **the backfill gets 34% of the unlimited rate, not 70%.** That reference is too high, since it took a third of the live stream's
rate too. The likely main cause is that a row adds latency at every stage, about 4 µs in all, while only the slowest stage limits the rate. The simulated server has one stage.
Half the interval should pass the rows in smaller steps. It gave 22% more rows for 1.6 cores and missed the limit on latency, so it was reverted.

A lone event is the worst case for the ratio: on an idle log it is sealed at once, and beside backfill it waits for the interval. Separate pacing for live batches would
save half an interval there, for up to twice the epochs, and was not built.

## Three attempts at 70%

On 32 cores the backfill got 39%, at 1.6 times the live p99. **None of these designs was better than the one above, which stays.** They ran on five CPUs of a busy machine: three servers, 12 partitions, epochs of 9 ms,
20,000 events/s and 1,500 queries/s, for 6 s, with syncs replaced by a sleep. The import without a limit took 346,000 to 438,000 rows/s in such runs. Each figure is one run.

| Syncs of 0.4 ms | Thousand rows/s | Live p99 over that alone | Live p50, ms | Query p99, ms | Cores |
| --- | --- | --- | --- | --- | --- |
| Alone | | | 10 to 11 | 1 to 5 | 1.3 to 1.8 |
| **The design above** | 235, 186, 234, 267, 230 | 1.7 to 1.9 | 17 to 20 | 9 to 11 | 2.9 to 3.4 |
| A proportional budget, and a pause every 256 epochs (`635c71bd`, with `EG_SEP=0 EG_F=0.85`) | 243, 240 | 1.9, 3.2 | 20, 22 | 12, 20 | 3.2, 3.6 |
| The same, with backfill in an extra epoch behind each regular one (`635c71bd`) | 283, 235 | 1.9, 2.2 | 18, 16 | 17, 20 | 3.8, 3.7 |
| Extra epochs, with a slightly lower limit (`54c2fc29`) | 211, 205, 257 | 1.9, 2.1, 1.8 | 15 to 16 | 14 to 18 | 3.7 to 3.8 |

| Syncs of 2.5 ms, and random merchants | | | | | |
| --- | --- | --- | --- | --- | --- |
| **The design above** | 218, 245, 180 | 1.7 to 1.8 | 25 to 27 | 13 to 14 | 3.3 to 3.6 |
| A target that is higher by half of an interval and a slow close, and fewer pauses (`8a040b21`) | 275, 260, 229 | 2.3, 2.2, 2.6 | 30 to 32 | 19 to 29 | 3.7 to 3.9 |

- **Extra epochs** let the live events pass each stage first. In `BackfillTest` they gave 98% of the spare capacity at a p99 of 19 ms, against 87% at 24. On real servers they cost about 0.4 cores of 2.7 spare ones, and
  the CPUs were then nearly saturated. They may still win where more cores are idle, as at 39%; that was not measured.
- **The p99 rises about twice as much as the target.** Near saturation the gateways and the main loops wait for a CPU too, and the leader does not see that part. Queries suffer in the same way.
- **The reference overstates the spare capacity.** Beside the import without a limit, the live stream got 4 to 34% of its rate, so that import also used the live events' share.
- With extra epochs, a regular one often finds no unclosed backfill. Taking it for a baseline sample raised the baseline from 4 to 5 or 8 ms, and the budget with it.
- One stall of 70 to 80 ms in the faster runs was no fault of a budget. The benchmark's rows take their 20,011 merchants in turn, so all those lists build their indexes at once. The second table avoids that.

Kafka catch-ups use the same budget, and were not measured.
