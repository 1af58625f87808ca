# Short steps in large queries

## Problem

Execution was sliced by rows, but containers were not. `query-bench --time-slices` reports the
longest call on each side; on a graph of 3 million edges, one call took up to 207 ms.

## Changes

- Rows, aggregate states and encoded keys are in segments of 1,024, so nothing large is reallocated.
- The hash index uses extendible hashing, and splits one table at a time. Incremental rehashing into
  one array was rejected without being built: clearing the new array is itself a long step.
- A large container hands its segments to a list that later slices free, also after a timeout.
- `count(DISTINCT)` uses such a table on the gateway, instead of one hash set per group.
- Subquery results are distributed and merge-sorted by a coroutine. Suspended rows are retried by
  swapping two buffers. Partial results are encoded in slices, and a request has at most 32 KB of rows.
- `collect()` and percentiles produce one value from all rows. Such a query restarts on a worker
  thread once one state reaches 256 KB.

The longest gateway step, in ms of thread CPU time, from single runs on a busy virtual machine. The
"after" column predates the sliced encoding, the smaller requests and the worker.

| Query | Before | After |
| --- | --- | --- |
| 1.8 million groups | 106 | 6.6 |
| `count(DISTINCT)` of 1.8 million values | 26 | 2.7 |
| Sorting 1.8 million rows | 21 | 3.7 |
| Sorted subquery lists of 500,000 values | 67 | 0.8 |
| `OPTIONAL MATCH` for 300,000 rows | 19 | 3.1 |
| `EXISTS` for 300,000 rows | 15 | 1.2 |
| Value join of 200,000 nodes | 60 | 4.6 |
| Reachability of 300,000 nodes | 14 | 3.5 |
| Returning 200,000 nodes | 36 | 2.5 |

These maxima are over thousands of slices, and include page faults and time that the host took. They
are still above the goal of a few hundred microseconds. The price is up to a third more gateway CPU
for large sorts, whose runs are half as long. Known long steps remain: a value join sends its keys as
one list, which a storage node decodes and hashes in one step (11 ms for 180,000 keys; since
shortened, see [deadlines.md](deadlines.md)), and a result's values are freed together.

## Checkout beside a scan

A short read waits for one background slice per round, so background slices shrank from 4,000 to 1,000
rows on storage and to 1,500 on the gateway. That exposed an export page bounded by its number of
slices; a test caught the pages shrinking.

`scripts/bench-interference --scale 0.1 --partitions 60 --storage-nodes 15 --gateways 8 --phase-seconds 4
--seconds 10`, on an idle machine, three alternating runs. The later commit also has pinned, polling
nodes, which explain its lower base; the share of the shorter slices was not measured alone.

| p99, ms | Alone | Beside scans | One scan, s |
| --- | --- | --- | --- |
| `1e556e8` | 5.89, 3.14, 3.01 | 5.95, 3.97, 3.36 | 1.64, 1.67, 1.60 |
| `15ec8e5` | 1.47, 0.80, 0.71 | 1.77, 0.90, 0.78 | 2.05, 1.86, 1.24 |
