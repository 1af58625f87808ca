# Aggregates on hubs, and spellings that were slow

Figures are from `query-bench`, as CPU time of both sides per query. The host was heavily loaded, so
times vary by a factor of two; counts are exact.

## Aggregates

`sum(CASE WHEN p.declined THEN 1 ELSE 0 END)` and `count(DISTINCT c)` made a row of every edge, and the
second sent every key to the gateway.

| Option | Outcome |
| --- | --- |
| Evaluate the `CASE` on columns | Rejected: linear in the window, and a second evaluator. |
| Emit one batch per value of a boolean | Rejected: serves no condition on a time or an amount. |
| Read the list once per condition, with the condition as a further range | Chosen. It changes only the plan: a pass is a copy of the list in which the other passes' loads are null. Paging, split hubs and stored totals work unchanged. |

A pass costs a seek, which a short list does not win back. Distinct neighbours are one more pass. Their
counts add up only if one row enters the expansion and no two lists share a neighbour label.

`(:Card)-[:PAID]->(m)<-[p]-()` must exclude its first edge, which used to turn batches off. The edge is
now looked up and subtracted. A part of a list may not contain it, so that needs the whole list in one
step, and falls back to testing each edge.

| Production profile, scale 0.02, split hub | Before | After |
| --- | --- | --- |
| `merchant_velocity` | 613 µs | 133 µs |
| `merchant_distinct_cards` | 216 µs, 11,239 reply bytes | 43 µs, 9 bytes |
| `card_history` | 77 µs | 28 µs |

The second column also includes lists in time order and dictionary codes, which came at the same time.

## Spellings

A hub of 200,000 edges and a label of that size, in 4 partitions:

| Spelling | Before | After |
| --- | --- | --- |
| `DISTINCT ... LIMIT 5` | 75 ms | 46 µs, 5 edges |
| `OPTIONAL MATCH ... LIMIT 5` | 30 ms | 42 µs, 6 edges |
| `SKIP 5 LIMIT 5` at the hub; on the label | 5 ms; 14 ms | 26 µs, 65 edges; 66 µs |
| `COLLECT { UNWIND ... MATCH ... LIMIT 5 }` | 6 ms | 13 µs, 6 edges |
| `[*3]` between two keys, through the hub | 224 ms | 0.9 ms |
| The same as `[*] WHERE length(p) <= 3` | 4.7 s | 0.7 ms |
| `[*]` to an absent id | 4.7 s | 18 µs |
| `type(r) = 'OWNS'` | 49 ms | 8 µs |
| `elementId(a) = ...` | 71 ms | 8 µs |
| `OR` of two indexed properties | 48 ms | 20 µs |
| The key in the second `MATCH`, after `UNWIND` | 224 ms | 15 µs |

- **`SKIP`.** Sorting all rows kept pages from overlapping. Arrival order would not, since replies end at
  points that depend on slices. A cursor is valid on every replica, so the position in a scan is the same on
  all. Rows are ordered by that position divided by 64, then by value, so small results keep their order.
- **Paths between two nodes.** Unrolling `[*3]` would not help `[*..3]`. Each row instead extends whichever
  end has the lower degree. That also ends a search for an absent node at once. The remaining 0.9 ms is
  probably the last step, which filters the hub's list where both ends of the gap are the hub.
- **`OR`.** A distinct union would hold all nodes in one value. Each alternative instead drops the nodes
  that satisfy an earlier one, so rows stream.

## Left as it is

- The standard mix takes 123,000 instructions per query at scale 0.002, against 117,000 before partition
  latches, time order and these rules. The profile is flat: no function has 5%.
- `SKIP` after `UNWIND`, an index scan or a keyed `OPTIONAL MATCH` still reads all rows that tie, and
  `CALL {}` still collects its rows.
- `avg(CASE ... ELSE 0 END)`, `ELSE 0.0` and grouping by an edge property make rows.
