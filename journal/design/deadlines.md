# Deadlines

## Problem

A gateway answers every request, and fires every deadline timer, on one event loop. One long
iteration makes all of its replies late. Three things were known: 3 of 59,589 replies in a history
check were 57 to 96 ms late ([independent-check.md](independent-check.md)), a query text near the size
limit took up to 90 ms to compile, and one expression could take 20 to 80 ms.

Only the gateway's loop matters for the deadline. A stalled storage loop costs latency, but the gateway
still replies in time.

## The late replies

Each loop now records its longest iteration, from clock readings that it took anyway, and logs one of
50 ms. A watcher outside the nodes sampled each loop's kernel wait channel, its open descriptors and
the machine's stolen CPU time. The clients also recorded the kernel's receive timestamps.

The failure did not recur in three runs (157,000 replies) of the old build. The suspects were wrong: the
Kafka consumer starts and stops on its own threads, and no iteration of 50 ms coincided with a gateway's rejoin. The
runs showed three real causes of late replies instead.

| Cause | Evidence | Response |
| --- | --- | --- |
| The kernel's descriptor table | It starts with 64 entries. In a process with threads, each doubling waits for an RCU grace period, inside the `accept` or `socket` call that needs the entry. A fourth run, which had the Bolt client like the failed one, showed the gateway that consumed the Kafka source at 59 to 64 open descriptors. | Fixed: a node grows the table to 32,768 entries at start-up, which takes 25 ms once. |
| The Python client | One reply reached the socket after 54 ms and was read after 98 ms. | The deadline check uses the kernel's receive timestamp, with the same start time and allowance. |
| The virtual machine | Three nodes logged iterations of 57 to 100 ms within the same 130 ms, and the watcher stalled too. In another run the host took 70 ms from one CPU at once while nothing else ran. | None is possible. A failed check prints the nodes' logged stalls. |

The first can be produced at will: send a query with `timeout_ms` 50 that cannot finish, and 40 ms later
open the connections that take the gateway past 64, 128 or 256 descriptors.

| Reply time, three alternating runs | 64 | 128 | 256 |
| --- | --- | --- | --- |
| Before | 61-104 ms | 63-77 ms | 66-70 ms |
| After | 44-45 ms | 44-45 ms | 45 ms |

It fits the failed run: it happens once in a process's life, to all waiting clients together, when
a rejoining gateway opens new connections beside the old ones. That run's descriptor counts were not
recorded, so this is an inference. With the fix, the same scenarios on an otherwise idle machine had no reply
after its timeout among 83,935, even without the allowance.

## Long queries

A second client sent a small query every 0.5 ms while one large request ran. Single runs on a machine
with other work, where that client's worst latency was 2 to 18 ms without any large request:

| Large request | Worst latency of the other client: before | After |
| --- | --- | --- |
| 256 KiB of text: an `IN` list | 195 ms | 5 ms |
| 256 KiB of text that exceeds a limit of the binder | 22-74 ms | 4-7 ms |
| `range(1, 3900000)` | 67 ms | 7 ms |
| 50 constant expressions of 800,000 steps each | 571 ms | 2 ms (refused) |
| The same for one row on a storage node | 538 ms | 10 ms (refused) |
| A batch of 1,000 queries of 0.4 ms | 397 ms | 6 ms |
| A batch of 100 queries of 10 ms | 1,038 ms | 6 ms |
| A batch of 1,000 different texts of 2 KB | 647 ms | 72 ms |
| 8 MB and 60 MB of parameters | 79 and 376 ms | 5 and 37 ms |

Most rows were not on the list of known stalls, and were the longest. `max_expression_steps` bounded one
expression, but a text can hold thousands, and a batch started all of its statements in one iteration.

**Compilation** is a pure function, so texts above 2 KiB move to a worker thread, on gateways and on
storage nodes. Handing over one text at a time made the batch of 1,000 texts take 3 s instead of 0.6 s;
with 32 KiB per hand-over it takes 0.8 s. The stall that remains in that row is probably the freeing of 1,000 plans.

**Evaluation.** The options were compared on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| A lower step limit | It refuses legitimate queries, and does not bound a batch. |
| Saving the state of each loop in the evaluator | One call of `range`, `replace` or a regular expression cannot pause. |
| A separate stack for each query | The same, and cancellation and the sanitizers need extra code. |
| **Starting the statement again on a worker thread** | |

A statement runs on the loop as before until one slice exceeds its budget by 50,000 steps, or a function
would build or scan more than 256 KiB at once. Reference counts of values are not atomic, so the worker gets
its own plan and parameters, and each slice hands the whole state over and back. The price is the work
done before the restart, which is nearly nothing for a constant, and at most a doubling otherwise.

All expressions of one row share twice `max_expression_steps`. For storage nodes, see the last section.

**Batches** start statements for 1 ms, and then continue in a background task. The first attempt put the
rest into the admission queue. Deadlines held, but other clients queued behind them for 535 ms.

**Request bodies** above 128 KiB are parsed on a worker. Their connection pauses meanwhile, because its
queries must choose their epochs in order. So are Bolt messages above 64 KiB; their effect was not measured.

## Long evaluations on a storage node

A storage node evaluates in the middle of a scan of data that its loop changes, so it cannot use a worker.
But a row that lacks a subquery's result already travels to the gateway and continues at the same
operator. A filter, assignment or `UNWIND` that exceeds `max_event_loop_steps` now takes that path, and the
gateway's worker evaluates it. The other rows of the scan stay on the node.

Five requests each, on a busy machine, at `7831de0` and `740f36c`:

| Expression of one row | Worst latency of another client: before | After | Its own latency: before | After |
| --- | --- | --- | --- | --- |
| `reduce` over 390,000 elements | 7.5-11 ms | 0.8-1.3 ms | 8-11 ms | 10-19 ms |
| `size(range(a.v, 3900000))` | 45-70 ms | 0.6-1.1 ms | 45-71 ms | 13-75 ms |

The price: if every row of a scan is that long, one gateway thread evaluates them all.

A row cannot leave if it stands for many counted edges, if its assignment has already overwritten an input,
or if the node is running the stage after a grouping. Planners keep `reduce`, quantifiers and
comprehensions out of those positions and out of edge bounds; one huge function call can still run there.

**A bug.** Forwarding was at first the default, which the one caller that ran a later stage turned off.
A concurrent change added a second such caller. Its rows reached the gateway as rows of the wrong stage, and
the independent check's query comparison got an `INTERNAL` error and, once, wrong rows. Forwarding is now
opt-in. The query cases, the equivalence test and the simulator also run with a limit of 0, which forwards nearly every row.

**Long lists.** Hashing an `IN` list, or a value join's keys, would exceed the limit for the first row of every
sub-request. A storage node instead hashes 16,384 elements per row and searches the rest linearly. For
180,000 keys, `query-bench --time-slices` gave a longest step of 12 to 17 ms before and 7 to 9 ms after, at
the same total time. The rest is probably the decoding of the list. The gateway encoded that list once for each
partition, and now does so once per round; that change was not measured.
