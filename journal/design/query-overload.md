# Query overload

## Problem

The [independent check](independent-check.md) sent 4,800 expensive queries at once. Storage loops stalled for
91 ms on an idle machine and 751 ms on a loaded one, `age_ms` reached 3,050, and one gateway iteration took 84 ms.
Every slice of work was bounded, but the number of slices in one iteration was not.

| Role | What one iteration did without a bound |
| --- | --- |
| Storage | The first slice of every read in its sockets and rings, and of every held read once its epoch was applied |
| Storage | One pass over the queues for each cancellation, and for each queued read |
| Gateway | 1 ms of statements for each request, and one compilation: 96 connections could take 96 ms |
| Gateway | One slice for each reply |

## Storage nodes

Reads start on arrival until they have done 32,000 units of work in this iteration. The rest are copied to a
backlog, which gets the same budget in each later iteration. Each query text has its own queue there, the
queues take turns, and reads that have already started get half of the work. An expired read is dropped before it starts.
The backlog starts small reads in batches, as arrivals do. Without that it would cost 16% more CPU per read
(`query-bench --batch-size 1 8`), and a burst near saturation could keep it from emptying. The figures below predate this.

| Option | Why not |
| --- | --- |
| Stop reading the sockets | The kernel's buffers are first in, first out, and hide how long a read has waited. |
| A budget of time | With 180 processes on 32 cores, preemption would spend it at normal load. The simulator's clock does not advance in a task either. |
| A shorter first slice under load | Ordinary reads of 1,000 edges would queue behind long ones. |

These were rejected on paper. One binary, with the budget at its default and at 10^9, confirmed the cause. Both
ran at the same time, each on 8 cores of a busy machine, with `history.run --seconds 0 --scenarios
query_overload,query_overload`:

| `--bulk-request-size` | Budget | Longest iteration of each storage node, ms | Iterations over 10 ms | Expensive queries answered |
| --- | --- | --- | --- | --- |
| 4,000 | none | 70-214 | 1,077 | 118,560 |
| 4,000 | 32,000 | 9-14 | 5 | 59,103 |
| 100 | none | 44-246 | 1,905 | 390,813 |
| 100 | 32,000, three runs | 16-23, 10-16, 10-14 | 122, 13, 18 | 329,420, 398,912, 395,985 |

**The price** is in the last column: under heavy ingestion, half as many expensive queries succeed, for the same
storage CPU. These queries read the hub that the events update. Apply now continues while a read waits, so
the read has more changes to undo. That explanation is an inference from the gap closing under light ingestion.

## Gateways

Once an iteration has lasted 3 ms, handlers only queue: a new statement for admission, a text for the compiler's
worker, a statement with new replies for a list that gets 2 ms per iteration. A batch queues 16 statements and
continues in the background. Bounded iterations would hide saturation from the concurrency limit, so the wait in that
list counts as loop delay.

A temporary log of thread CPU time showed at most 6 ms in any gateway iteration, while the same iterations
took up to 25 ms by the clock. What remains on a busy host is therefore the wait for a core. The gateway's
change was not measured alone. Parsing is still bounded only per connection.

## Both changes

`a59c04e` against `613b280`. The first row is one run each, with `--bulk-request-size 4000`. The second is the
independent check's, of 8 alternating runs each.

| Machine | Longest storage iteration | Maximum `age_ms` | Worst late reply |
| --- | --- | --- | --- |
| 32 cores, otherwise idle | 114 → 8 ms | 483 → 339 | 1.6 → 1.4 ms |
| 8 cores, shared with the clients | 40-69 logged stalls of any role per run → none | 311-2,752 → 230-302 | 26-73 → 21-48 ms |

The number of late replies on 8 cores did not fall. On 8 cores of a machine at a load average of 50 to 100,
single runs still had replies 60, 158 and 209 ms late; in the same conditions the old code had 167.

At normal load no cost showed. One run each of `scripts/bench --scale 0.02 --seconds 5 --event-rate 50000`:

| | `7831de0` | `740f36c` |
| --- | --- | --- |
| 40,000 queries/s: p99; server cores | 1.73 ms; 13.5 | 1.54 ms; 12.7 |
| 240,000 queries/s: p99; server cores | 20.2 ms; 19.5 | 17.4 ms; 19.1 |
| Answers/s with 480,000 offered | 262,000 | 258,000 |

## What failed: a queue for heavy queries

During the overload a gateway refuses about 95% of the single queries of other clients, because admission is in
order of arrival. I added a second admission queue, for plans whose recent executions read many edges. With a
threshold of 20,000 edges it caught almost nothing: the test's hub has 5,000. With 4,000, single queries still
succeeded 214 times of 4,116, against 257 of 4,136 without it. The test changes the schema every second, which discards
the plans and their history, and a query that times out reports no edge count. That threshold is also close to what
checkout queries read. The change was dropped before it was committed.
