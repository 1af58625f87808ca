# State that outlives an abort or a suspension

## Problem

Two equal `allShortestPaths` searches returned 4,096 and 2,866 paths. A storage server abandons an
evaluation that is too long by an exception. That ended the search's coroutine, but left it in the table of
paused searches, and the next row took the ended coroutine for a finished one.

A row is also evaluated again after a miss, when a subquery's result has arrived. So every member of the
evaluator, the pipeline, the graph reader, the sinks, the exchange and the subquery memo was read for what
an exception or a second evaluation leaves behind.

## Findings

| State | Effect | Fix |
| --- | --- | --- |
| A search in the table | Missing paths | A running search is owned by the stack, and returns to the table only if it pauses. Resuming a task that an exception ended is a failed check. |
| The null that stands for a missing result | A list or an accumulator built from it became a subquery's argument, which could raise an error for a value that no row has | An iteration stops if its list, or an accumulator that a subquery reads, depends on a miss. |
| The state of `rand()` | `rand() < 0.5 OR EXISTS { ... }` drew again after a miss, so a row had two chances | The row draws a seed first, and each evaluation replays that sequence. |
| The subquery memo | A subquery with `rand()` ran once for all rows | Such a subquery has a random call id as an argument. |
| A local subquery's budget | After an exception, the slice kept the subquery's budget | A scope guard restores it. |

The hash sets of `IN`, the prepared filters and the pipeline's queues were consistent at each throw.
Clearing an execution now checks that no memory is accounted and no reply is expected.

## Seeds

A sub-request was seeded by a hash of its rows, so equal requests in two `UNION` branches, or in two
executions at one epoch, had equal values. The gateway now draws a seed for each execution, and derives
one for each batch of rows. A hedged or retried request repeats its seed. Plans without `rand()` send none.

Making `rand()` a hash of the row was rejected: equal rows need different values.
