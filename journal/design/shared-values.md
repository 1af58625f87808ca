# Large values in many rows

## Problem

`WITH m, collect(c) AS cs OPTIONAL MATCH (m)<-[p]-() WITH m, cs, collect(p.w) AS ws` failed with
`LIMIT_EXCEEDED` at a degree of 5,000. In memory, rows already shared the list by reference count. But
each row encoded it, the receiver decoded one copy per row, the group table hashed and compared each
copy, and the memory account charged each row for all of it. At a degree of 1,000 the replies had 15 MB.

## Options

Only the last was built.

| Option | Assessment |
| --- | --- |
| Keep slots that storage does not read on the gateway, and send a row number | Does not help if storage reads the list (`d IN cs`), and a storage server's top rows could no longer break ties by it. |
| Drop grouping keys that other keys determine | Fixes the hashing of this one query shape, and none of the encoding. |
| Number the values within each message | The gateway forwards and deduplicates rows as bytes, so it would have to renumber them. |
| Replace a large value by a digest of its encoding, and define it once per message | Rows stay comparable as bytes across messages. Costs one BLAKE2b pass per distinct value. |

The digest covers the encoding, not the equivalence class, so `[1, ...]` and `[1.0, ...]` stay distinct.
Lists of 16 elements and other values of 4 KiB are shared. A single threshold of 1 KiB would also catch
paths of about five edges, which differ in every row.

Four more changes were needed for linear time:

- A heap value caches its hash, and a row buffer charges a shared value once.
- Batches and pages grow with the values that they repeat. With fixed 32 KiB batches, 200,000 rows
  would send a 3 MB list about 200 times. A large request is therefore decoded in steps.
- The first version digested whole values only. `{cs: cs, w: p.w}` is a new large value in each row, and
  stayed quadratic (2.8 to 4.0 s at a degree of 5,000). A short list or map now shares its members instead.
- `d IN cs` scanned the list for each row (0.2 s at 5,000; a timeout at 50,000). It now builds a hash set
  after four tests of the same list.

## Results

A default local cluster on a shared 32-core host with a load average near 50; three runs each, in ms.

| After `collect(c) AS cs` | 0.1.0, degree 1,000 | 0.1.0, 5,000 | Now, 5,000 | Now, 200,000 |
| --- | --- | --- | --- | --- |
| `OPTIONAL MATCH`, grouped by `cs` | 134 to 193 | `LIMIT_EXCEEDED` | 7 to 8 | 435 to 500 |
| `UNWIND cs`, one hop, grouped by `cs` | 77 to 112 | 1,778 to 2,544 | 7 to 8 | 376 to 524 |
| `WHERE d IN cs` | 4 to 5 | 202 to 209 | 5 to 7 | 346 to 362 |
| `{cs: cs, w: p.w}`, sorted | 109 to 152 | 3,793, then a timeout | 8 to 9 | 553 to 594 |

The checkout queries carry no such value. Under Callgrind (`query-bench --scale 0.002 --servers 8
--queries 20 --repeats 10`) they ran 4.2% more instructions than in 0.1.0, with the same rounds and
sub-requests. That figure includes the work accounting, the invariant checks, the plan hash and the
storage changes of the same period, which were not measured apart.

## Limits

Partial aggregates encode their values whole, so `min(cs)` or `count(DISTINCT cs)` beside another
aggregate sends the list once per group. `collect(cs)` counts each copy toward `max_value_bytes`.
