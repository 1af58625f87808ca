# The planner's rules and their thresholds

This records [commit 25a88fa](unreleased-work.md), which lacks the fixes of 0.2.1.

Rounds and sub-requests cost far more than reading edges, so most rules remove one of them. This entry records when each
rule applies. [query-planning.md](../../docs/query-planning.md) has what the author of a query needs.

## How a pattern is planned

Clauses run in their written order, after these rewrites. Within one `MATCH`, the written order only
breaks ties.

| Written | Planned as |
| --- | --- |
| `a.x = 1 OR a.x = 2` | `a.x IN [1, 2]` |
| A comparison of a property with a constant, in a later `WHERE` | Part of the `MATCH` that binds the variable, unless `OPTIONAL`, `SKIP` or `LIMIT` intervenes |
| A `MATCH` with no key or bound node, then a `MATCH` that shares a node | One pattern; each clause keeps its own relationship uniqueness |
| `RETURN a.name ... ORDER BY t.amount LIMIT 10` | Node properties and subqueries that the sort does not need are read only for those 10 rows and the rows that tie with them |
| `OPTIONAL MATCH (a)-[t]->() RETURN a, count(t), sum(t.amount)` | A `MATCH` plus one row of nulls, if the keys do not read its variables and no aggregate would count that row |
| `size([(a)-->(b) \| b])` | `COUNT { (a)-->(b) }` |
| `count(DISTINCT b.id)` of one label; `WITH DISTINCT b RETURN count(*)` | `count(DISTINCT b)` |
| `type(r) = 'OWNS'`, `r:OWNS`, `'Card' IN labels(n)`, and their `NOT`, `AND` and `OR` | The types or labels in the pattern. `type(r) = $type` and `IN $types` skip the other types' lists. |
| `[*] WHERE length(p) <= 3`; the same with `size(r)`, another comparison, or a parameter as the maximum | `[*..3]` |

1. **Start.** A bound variable, `id = value`, an `elementId()` of a node or an edge, `n = node` or `n IN nodes` is preferred, then `id IN list`,
   an index (equality, list, `STARTS WITH`, range, `IS NOT NULL`), an `OR` of up to 8 keys and indexes of one node, the keyed end of a pattern predicate, and last a
   label scan. An equality between an unindexed property and
   a value of the row is a hash join: one scan serves all rows.
2. **Direction.** Where a pattern joins two bound nodes, as in a cycle, each row starts from the
   node with the lower degree once the first has more than 256 edges. A start node with more than
   8,192 edges gives way to an index or a key list in the pattern, if that yields under a quarter
   as many nodes and under 50,000. A clause has at most three nested choices. A variable-length
   pattern between two bound nodes makes that choice at every step.
   A cycle through a keyed node, or a path between two, of four or more hops first
   fetches the end's neighbours (under 512), and drops the rows that cannot reach it before their last hop.
3. **Filters** run as soon as their variables are bound. `=`, `<`, `<=`, `>`, `>=` and boolean tests
   on an edge's property or id go into the adjacency scan, also when they compare with an earlier
   edge; so do `<>` and `IN` with up to 16 constants on a string. `all()` and `none()` over a path's edges or nodes prune each step, and so do tests of
   neighbouring edges: `all(i IN range(0, size(ts) - 2) WHERE ts[i].at < ts[i + 1].at)`.

A subquery runs once for each distinct combination of the values that it imports, or once for each row
if it calls `rand()`. In `CALL (a) { MATCH (a)-[t]->(b) RETURN t, b ORDER BY t.at DESC LIMIT 5 }`, the
limit bounds the scan of each `a` separately.

## Planner rules

Each optimization is a rule in `src/query/optimizer/planner_rules.h`. Tests disable rules through
`QuerySettings::disabled_rules`, which is not a setting, and expect the same rows, within the limits of row order.

| Rule | Effect |
| --- | --- |
| `or_to_in`, `predicate_move`, `match_merge`, `late_projection`, `inline_optional_match`, `size_to_count`, `distinct_to_count`, `pattern_narrowing`, `length_bound` | The nine rewrites above, in that order |
| `constant_folding` | Evaluates operations on literals while planning |
| `key_comparison` | Compares a `string` id by its key, without reading the node |
| `hashed_membership` | `IN` uses a hash set for a list of 16 or more elements that many rows test |
| `key_start`, `given_node_start`, `element_id_start`, `index_start`, `union_start`, `pattern_predicate_start`, `hash_join` | The starts other than a label scan |
| `grouped_start` | Scans the end of a one-edge pattern that it is grouped by |
| `degree_choice`, `two_ended_loop`, `last_hop_pruning` | The choice of direction by degree, per hop and per step of a variable length, and the test of the end's neighbours |
| `edge_range_pushdown`, `quantifier_pushdown`, `window_pushdown` | Comparisons in the adjacency scan; `all()` and `none()` at each step; tests of neighbouring edges at each step |
| `reachability`, `bidirectional_reachability` | Breadth-first search instead of path enumeration, from one end or both |
| `string_set_pushdown` | `<>` and `IN` on strings in the adjacency scan |
| `row_deduplication` | `for distinct rows` |
| `edge_counting`, `edge_totals`, `conditional_aggregates`, `neighbor_counting` | `counting`; its use of stored totals; its passes for `CASE`; `by distinct neighbor` |
| `count_bound` | `COUNT {}` stops once it exceeds the constant that it is compared with |
| `distinct_limit`, `optional_limit`, `ordinal_limit`, `chunked_skip` | `LIMIT` stops early after `DISTINCT`, `OPTIONAL MATCH`, `UNWIND` or an earlier `ORDER BY`, and `SKIP` |
| `sort_bound` | `bounded by the limit` |
| `scan_prefilter` | `prefiltered by`, `with matching edges` |
| `local_next_stage` | `completed in each partition`, `keeping the best groups` |

## Rules in a plan

| Line of `EXPLAIN` | Meaning |
| --- | --- |
| `IndexScan`, `LabelScan` | Runs on every partition. An index range that matches over a quarter of the label scans the label instead. |
| `prefiltered by`, `with matching edges` | The scan skips the nodes that fail these comparisons, or that have no edge for the next `Expand`. |
| `Degree`, `Jump` | Each row chooses between two orders of a pattern. |
| `Copy` | The exit of a variable-length loop, the start of an inline `OPTIONAL MATCH`, or the next alternative of an `OR` of keys and indexes. |
| `for distinct rows` | Equal rows are dropped, because no later clause counts them. |
| `counting` | The stage only counts these edges, or takes `sum`, `avg`, `min` or `max` of their non-string properties. Whole blocks are folded without becoming rows. A list that appears again is a further pass for a conditional aggregate, with that aggregate's part of `where`. |
| `by distinct neighbor` | Each partition counts the distinct neighbours in its part of the list, and sends only the number. Above 524,288 matching edges in one part, it sends their keys. |
| `bounded by the limit` | The first `ORDER BY` key, or the argument of a sole `min` or `max`, is a number or a timestamp of this edge or node. Once a server has enough rows, the worst of them becomes a filter of the scan. |
| `completed in each partition` | The scanned node or its id is a grouping key, so each partition also runs the following filters and the sort or grouping. |
| `keeping the best groups` | If one sub-request has all rows, it also runs the following filters, sort and limit. |
| `Group`, `Sort`, `FirstRows`, `Output` | Storage servers send partial aggregates, their best rows or their first rows. |
| `with ties` | The sort keeps its best rows and all that tie with the last one. The remaining columns are read for those rows only, and a second sort applies the limit. |

## Bounds on one step of execution

A reply ends at about 512 KiB and returns its remaining work, and the gateway continues depth-first.

A list of 16 or more elements, or a string, map or edge of 4 KiB or more, is stored and hashed once
however many rows carry it, and is sent once per message. `max_result_bytes` and `max_value_bytes`
count each of its occurrences.

An evaluation cannot pause. One expression may take `max_expression_steps` for a row, and all
expressions of that row, or all constants of the query, twice as many. On a gateway, a query whose
evaluation exceeds `max_event_loop_steps`, about 1 ms, starts again on a worker thread, at lower
priority. A storage node sends such a row to the gateway. These steps still delay a storage node's other reads:

- One function call that builds a huge value, such as `range(1, 3900000)` (45 to 70 ms), in a bound on an
  edge property, or in a filter after a count or grouping that the node completes itself.
- Decoding one long list, such as an `IN` list or the keys of a value join: 7 to 9 ms for 180,000 keys.

A storage node starts reads until they have done `read_work_per_iteration` of work in one iteration of its
loop, and then applies epochs. Further reads wait in a backlog of at most 16,384 reads and 128 MiB, in
which query texts take turns and expired reads are dropped. `storage_backlogged_reads_total` counts them.
