# CRASH-21: Planning on a large schema and comparing long lists blocked other clients

## Found by

A model tester of resource limits.

## Symptom

With 40,000 endpoint pairs, a pattern of 10 hops blocked a gateway for 3.6 s. Sorting, grouping, the simple
`CASE` and `nullIf` on lists of 200,000 elements blocked it for 3 to 22 s.

## Cause

A text up to 2 KiB was compiled on the event loop whatever the schema, and the planner built two sets of all
endpoint pairs for each pair of hops. Only `=` charged the size of its operands.

## Fix

- The test for overlapping hops builds nothing and stops at the first common pair. The text that may be
  compiled on an event loop shrinks with the size of the schema. `EXPLAIN` names at most 64 adjacency lists
  per line.
- The comparison functions count the elements and bytes that they visit. Sorts, groupings, aggregates and
  functions charge that count, so the query moves to a worker, where a cancellation ends it.

## Rejected and open

One row of tens of MiB is still copied and encoded in one step, which delays the other clients of its servers.
For a node of 176 MiB, about 3.7 s of a profile were copies in the replica's read, and 0.2 s the gateway's JSON.
The row's buffer is now reserved, and the reply reuses the buffer of its rows. In three alternating runs on an
overloaded machine, the longest lookup fell from 4.0 to 4.5 s to 2.7 to 3.2 s.

Removing copies cannot remove the delay: the read from the store and the reply's frame alone took 1.3 s of the
profile. A replica would have to read one node in slices, and send it in several replies.

## Test

`QueryCoordinatorTest.ShortTextIsCompiledOnAWorkerUnderALargeSchema` and
`LongStep.ComparisonsOfLongListsRunOnAWorker`.

## Cost

Under a large schema, the first execution of a short text waits for a worker. A long sort of lists may start
again on a worker.

**Closed** by `max_row_bytes`: a row reads at most 16 MiB from one element. The test is `RowSize` in `tests/queries`.
