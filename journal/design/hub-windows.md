# Windows and top-k on a hub

The column sketches were later replaced by [lists in time order](lists-in-time-order.md).

## Problem

A list is ordered by edge id and neighbour, and a branch knows each child's minimum and maximum per column. That finds
a time window only if an `int` id grows with time. With random ids, string ids or no id, every block spans nearly all
times, and a window of 10 edges on a hub of 1 million cost as much as a scan. Measuring that showed three more scans,
also with increasing ids:

- `ORDER BY t.at DESC LIMIT 10` without a filter. Null sorts first, and the ranges said nothing about nulls.
- Any top-k by a `float`, and `max()`: neither had a bound, so every edge became a row.
- Aggregating a wide window cost 55 ns per edge, on the one core that owns the hub.

## Options for the window

Only the last was built; the other figures are estimates.

| Option | Verdict |
| --- | --- |
| Best-first order of blocks, by their ranges | Helps the latest edges, which ranges already prune, but not a window in the past. |
| Runs in arrival order, each sorted by key | An upsert would search every run, or need an index from key to run. |
| A second list, ordered by time | At least 12 bytes per half-edge, twice the writes, and its own undo chains, sweep and checkpoint. |
| A bitmap of value bins per block, kept by writes | With 128 rows per block, 1,024 bins (a byte per row) still pass an eighth of the blocks. |
| A sorted array of (value, row) per branch, built by reads | Sublinear, but one insert invalidates 2,000 entries. At 20,000 updates/s it would be rebuilt all the time. |
| **A 16-bit code per row, built by reads** | Linear, but 2 bytes per row, tested 8 at a time, without touching the block. An update invalidates one block. |

A sketch quantizes a column between its block's own minimum and maximum, so an outlier degrades one block. It only
narrows the block's selection; the exact filters, undo records and tombstones are applied as before, and the cursor is
still a key. So replicas need not agree on sketches, and no format changed.

The write path's whole part is clearing one bit in the parent, in the constructor of the tree editor. That bit and the
null flags fit in the padding of a branch. The cache is keyed by a branch's address without being told when a branch is
freed: a new or moved branch starts with all bits cleared, so it cannot inherit a stale sketch.

A read uses sketches if at least 6 blocks of a branch pass their ranges, and one filter covers at most a quarter of a
block's range. A column that grows with the id, or a boolean, never qualifies.

## Measurements

`query-bench --partitions 1 --concurrency 1` on one hub with 1 million edges of each of four types. CPU time of the
storage side in µs, best of three runs, on a busy machine. String ids and no id are within 15% of random ids in the
window rows.

| Query | Increasing ids: before | After | Random ids: before | After | Mechanism |
| --- | --- | --- | --- | --- | --- |
| A window of 10 edges in the past | 3 | 2 | 3,773 | 230 | Sketches |
| A window of 1,000: count and sum | 56 | 7 | 3,747 | 335 | Sketches (448), batches |
| A window of 50,000 | 2,823 | 246 | 6,765 | 1,405 | Sketches (4,600), batches |
| The latest 10 before a time | 18 | 18 | 3,981 | 264 | Sketches |
| The latest 10 | 2,828 | 15 | 3,942 | 59 | Null flags |
| The 10 largest amounts, a `float` | 45,734 | 63 | 48,149 | 63 | A bound for floats, null flags |
| `max(t.at)` | 33,904 | 10 | 34,340 | 21 | The aggregate as a bound |

`hub_latest_transfers`, on 36,000 edges, went from 96 to 29 µs.

Batches extend the counting of whole blocks: if the grouping keys do not depend on the edge, the scan decodes each
aggregated column into an array, and one row stands for all of it. A sum of floats must stay exact, which had taken a
third of the time. Floats within 63 binary orders of magnitude are now added as 128-bit integers.

## A wrong assumption

A descending top-k read the last two blocks first, so that increasing values would not each replace the bound. If those
held fewer rows than the limit, there was no bound, and every edge then passed through the heap. That happened for a
limit above about 200, and for one query in 200 whose window ended just behind a branch's first key. I saw it only
because an unrelated change of block sizes moved the average from 185 edges to 1,179. The scan now continues from the
end in growing parts until it has a bound, for about 60,000 edges.

## Tests

`sketch_cache_test.cc` compares windows at old and new epochs with a reference, while the list grows, shrinks and is swept.
The simulation has an edge type of 251 properties, whose blocks hold 8 rows, so that its small graph has sketches.

I planted nine one-line defects in sketches, null flags, prefilters and locally finished groups. The simulation caught
six in 40 seeds, and unit tests two more. The survivor did not pass an appended block's null flag up to the root; it has a
test now. The checkout queries at scale 0.1 build no sketch.

## Limits

- A window on unordered ids is still linear, at 0.23 ns per edge instead of 3.7. It reads 3.4 MB of sketches for this
  hub, the largest that is not split by default.
- The first read after a block changed scans that block. The sweep counts as a change. The cost of reads beside a high
  update rate was not timed; a test bounds it in work units.
- Each server is one thread, so one unsplit hub is served by as many cores as it has replicas.
