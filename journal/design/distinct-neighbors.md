# Distinct neighbours of a hub

The figures are of code that led to [commit 25a88fa](unreleased-work.md).

## Problem

The production profile had a query p99 of 32 ms. Counting the distinct cards of a merchant's last minute read every row of
the window: 11 ms on a hub of 5 million edges. The count could not be suspended, so it held the partition's latch and its
worker for that long. One query in 20 is such a count, and large merchants are drawn most often.

## Options

Only the last was built; the other figures are estimates.

| Option | Verdict |
| --- | --- |
| A faster scan | The window is 11 MB of rows, so at least 1 ms; all rows at least 20 ms. |
| A "newest" flag per row, as one more branch total | Changing the flag of an old row needs an undo record, and enters checkpoints. |
| The newest time of each neighbour, in a counted set | An entry for nearly every row of a medium list. |
| **The times of the rows that are not their neighbour's newest** | No entry and no write for a neighbour's only row. |

The count from time t on is the number of rows minus the number of those repeats. Inserting or deleting a row with time t
adds or removes min(t, m), where m is the newest time of the neighbour's other rows. The neighbour index yields m, and one
seek confirms it, because that index has only 24 bits of a hash.

The index describes the stored rows. A read at an older epoch reverts a log of the last 5 s. Three kinds of neighbour are
looked up one by one, up to 128 of them: those with a dead row, with a row after the window, or with a row without a time.

Every other distinct count still scans, but now in steps. Its state is too large for a cursor, so it stays in the
sub-request. A row that moves to another request counts in one step there, which guarantees progress. If that step needs more than a few
milliseconds, the edges become rows.

## Measurements

`partition-bench --profile production --scale 1 --flagged-accounts 14000 --hub-owner --seconds 70`: 5.0 million edges under
20,000 updates/s. Medians of nine warm reads in one run, on 32 cores with a load average near 45.

| Read | Latest epoch | 60 ms old | 2 s old | 60 s old |
| --- | --- | --- | --- | --- |
| Distinct cards of the last minute, 231,000 | 1 µs | 5 µs | 18 µs | 130 ms |
| All distinct cards, 1.42 million | 1 µs | 12 µs | 18 µs | 948 ms |
| Those of the minute before, a scan | 9.9 ms | 8.3 ms | 9.0 ms | 33 ms |
| Count and sum of 10 minutes, unchanged | 2 µs | 25 µs | 0.7 ms | 339 ms |

The roofline is two descents, about 1 µs. A repeat takes 8 to 16 bytes, which `graph_bytes` does not count. The cost of
writes is in [production-profile-costs.md](production-profile-costs.md).

## A failure

The first version dropped the index when a search read more than 16 blocks, to bound writes to lists whose times are equal.
All tests passed, and the benchmark's hub lost its index during the load: a rare card that shares its hash with a frequent
one passes all rows of that one. The limit of 16 now applies to each time, and a test has such a pair.

## Left open

[Sliding windows](sliding-distinct-counts.md) later took these cases.

- A window with an upper bound scans if over 128 neighbours have later rows, as 1% of future times cause on a hub. That
  count is a two-dimensional range query.
- Lists of small `int` ids, which are not in time order, and filters on other properties scan too.
- A list loses the index until the next restart once about 1,500 rows share one time.
