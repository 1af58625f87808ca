# The planner's rules and their thresholds

Rounds and sub-requests cost far more than reading edges, so most rules remove one of them. This entry records when each
rule applies, as of cluster version 4. [query-planning.md](../../docs/query-planning.md) has what the author of a query needs.

## How a pattern is planned

Clauses run in their written order, after these rewrites. Within one `MATCH`, the written order only
breaks ties.

| Written | Planned as |
| --- | --- |
| `a.x = 1 OR a.x = 2` | `a.x IN [1, 2]`, unless `x` is no `id` and has no index, there are at most 8 alternatives, and a later value is computed |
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
3. **Filters** run as soon as their variables are bound. From [cluster version](../../docs/formats.md) 3 on, a conjunct of `WHERE` that needs no further
   round or subquery also runs before a later conjunct's key is computed, so it guards that key: `row.n <> 0 AND a.id = 1 / row.n`.
   `=`, `<`, `<=`, `>`, `>=` and boolean tests
   on an edge's property or id go into the adjacency scan, also when they compare with an earlier
   edge; so do `<>` and `IN` with up to 16 constants on a string. `all()` and `none()` over a path's edges or nodes prune each step, and so do tests of
   neighbouring edges: `all(i IN range(0, size(ts) - 2) WHERE ts[i].at < ts[i + 1].at)`. A search from one end is also pruned by
   `nodes(p)[1..-1]`, `[1..]`, `[..-1]` and `tail(nodes(p))`.

| Construct | Rounds |
| --- | --- |
| One hop | 1; 0 if the same server has the partition |
| A property of an edge, of a node that was scanned or expanded from, or of a replicated index | 0 |
| An `int` id, or `=`, `<>` and `IN` on a `string` id | 0 |
| Any other property, or a `string` id's text | 1 per node variable |
| A subquery that reads a few thousand local edges at most | 0 |
| Any other subquery | Its hops, once for all rows. The subqueries of one `WITH` or `RETURN` share their rounds. |
| Nodes inside a list, map, path or edge | 1 for all of them |

Partitions with the same replicas share a sub-request.

A variable-length pattern enumerates paths, and their number can grow exponentially. It becomes a
breadth-first search if its minimum length is 0 or 1, nothing reads the path, no other edge of the
clause can match the same edges, and only distinct rows matter (`DISTINCT`, `EXISTS`, `min`, `max`).
Between two bound nodes that search runs from both ends, as `shortestPath` always does. A
`shortestPath` predicate other than `all()` or `none()` enumerates paths by increasing length.
Shortest paths are planned last in their clause, in written order, and avoid the edges that it has matched.

A quantified pattern is planned as one variable-length edge. Its inner predicates prune each repetition, unless they read a node that the plan binds later.
Only a repetition of one hop can become a breadth-first search. A plan never starts inside the pattern, so put an id or indexed property on a node beside it.

A subquery runs once for each distinct combination of the values that it imports, or once for each row
if it calls `rand()`. In `CALL (a) { MATCH (a)-[t]->(b) RETURN t, b ORDER BY t.at DESC LIMIT 5 }`, the
limit bounds the scan of each `a` separately.

## Aggregates of a hub's edges

The last `Expand` before an aggregation makes no rows if the grouping keys do not read its edge or
neighbour, and every aggregate has one of these forms:

| Form | Example |
| --- | --- |
| `count`; `sum`, `avg`, `min` or `max` of a property that is no string | `sum(p.amount)` |
| The same under a `CASE` with one `WHEN`, an `AND` of comparisons of edge properties, and no `ELSE` | `count(CASE WHEN p.at > $start THEN 1 END)` |
| For `sum`, also `THEN 1` and `ELSE 0` | `sum(CASE WHEN p.declined THEN 1 ELSE 0 END)` |
| `count(DISTINCT neighbour)`, also under such a `CASE`, on the first hop from one node | `count(DISTINCT c)` |

Counts, sums and averages can use a list's [stored totals](../../docs/storage-engine.md); other aggregates and filters use [partial aggregates](partial-aggregates.md), which `edge_totals` also controls.
Write a rate as `1.0 * sum(CASE ...) / count(*)`: `avg(CASE ... ELSE 0 END)` makes a row of each edge.

## Planner rules

Each optimization is a rule in `src/query/optimizer/planner_rules.h`. Tests disable rules through
`QuerySettings::disabled_rules`, which is not a setting, and expect the same rows, within the limits of [row order](../../docs/query-planning.md#row-order).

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
| `edge_counting`, `edge_totals`, `conditional_aggregates`, `neighbor_counting` | `counting`; its use of stored totals; its passes for `CASE`, [unless one fold is cheaper](checkout-budget.md#changes); `by distinct neighbor` |
| `count_bound` | `COUNT {}` stops once it exceeds the constant that it is compared with |
| `distinct_limit`, `optional_limit`, `ordinal_limit`, `chunked_skip` | `LIMIT` stops early after `DISTINCT`, `OPTIONAL MATCH`, `UNWIND` or an earlier `ORDER BY`, and `SKIP` |
| `sort_bound` | `bounded by the limit` |
| `scan_prefilter` | `prefiltered by`, `with matching edges` |
| `local_next_stage` | `completed in each partition`, `keeping the best groups` |
| `count_spellings`, `value_counting`, `optional_counting`, `sole_match_counting`, `condition_counting`, `distinct_branch` | [Distinct counts in storage](sliding-distinct-counts.md#spellings). These and the next rules need cluster version 4. |
| `nearest_paths`, `staged_estimate`, `early_constant_filter` | [One search for all targets; a cheap choice between a hub and an index; constant filters first](ring-queries.md) |
| `tie_bound`, `index_scan_prefilter`, `membership_prefilter` | [`ties by id`; `prefiltered by` on an `IndexScan`, and for `IN`](query-breadth.md#ties-and-value-lists) |
| `parallel_calls` | [One `Assign` with several subqueries](one-plan-per-checkout.md) |
| `column_batches` | [Rows pass the operators in batches](column-batches.md). The executor reads this rule, so it has no mark and needs no cluster version. |
| `statistic_batches`, `edge_id_seeks`, `collect_limit` | Percentiles and deviations with `counting`; one seek per id of `id IN list`; a top-k before `collect(x)[..n]` |

## Rules in a plan

| Line | Meaning |
| --- | --- |
| `Constant` | Evaluated once per query. Its error fails the query even if no row matches, unless `CASE`, `AND`, `OR`, `coalesce` or a comprehension guards it. An earlier conjunct of the same `WHERE` or alternative of an `OR` is a guard too, but the pattern is none: once the constant has failed, the query runs on a worker with a second plan, which tests the conjuncts in their order and may scan a label. |
| `key`, `keys` | Computes a node's key from its id, without a read; `false` if no id can equal the value. |
| `IndexScan`, `LabelScan` | Runs on every partition. An index range that matches over a quarter of the label scans the label instead. |
| `prefiltered by`, `with matching edges` | The scan skips the nodes that fail these comparisons, or that have no edge for the next `Expand`. |
| `Expand`, `ExpandInto` | Follows edges at the source's owner, or on every partition for a split hub. `where` is tested inside the adjacency scan. |
| `LoadNode` | Reads properties at the node's owner. It costs a round unless the row is there anyway. |
| `LoadReplicated` | Reads a replicated index's property on whichever server the row is. |
| `Degree`, `Jump` | Each row chooses between two orders of a pattern. |
| `Copy` | The exit of a variable-length loop, the start of an inline `OPTIONAL MATCH`, or the next alternative of an `OR` of keys and indexes. |
| `for distinct rows` | Equal rows are dropped, because no later clause counts them. |
| `counting` | The stage only counts these edges, or takes `sum`, `avg`, `min` or `max` of their non-string properties. Whole blocks are folded without becoming rows. A list that appears again is a further pass for a conditional aggregate, with that aggregate's part of `where`. |
| `by distinct neighbor` | Each partition counts the distinct neighbours in its part of the list, and sends only the number. A [long list](storage-parameters.md#long-lists) usually needs no scan for that. A scan of more than 524,288 matching edges, or one that outlasts its sub-request, sends their keys. |
| `bounded by the limit` | The first `ORDER BY` key, or the argument of a sole `min` or `max`, is a number or a timestamp of this edge or node. Once a server has enough rows, the worst of them becomes a filter of the scan. |
| `completed in each partition` | The scanned node or its id is a grouping key, so each partition also runs the following filters and the sort or grouping. |
| `keeping the best groups` | If one sub-request has all rows, it also runs the following filters, sort and limit. |
| `Group`, `Sort`, `FirstRows`, `Output` | Storage servers send partial aggregates, their best rows or their first rows. |
| `with ties` | The sort keeps its best rows and all that tie with the last one. The remaining columns are read for those rows only, and a second sort applies the limit. |
| `Subquery` | `EXISTS`, `COUNT`, `COLLECT`, `CALL`, a pattern expression or `OPTIONAL MATCH`. |

## Bounds on one step of execution

Execution runs in short slices on both sides. A reply ends at about 512 KiB and returns its
remaining work, and the gateway continues depth-first, so a traversal's memory does not grow with
its intermediate rows. Groups, sorted rows, subquery results and visited nodes stay in memory; none
spill to disk. A query with a label scan, or past `expensive_work_units`, runs at lower priority.

A list of 16 or more elements, or a string, map or edge of 4 KiB or more, is stored and hashed once
however many rows carry it, and is sent once per message. `max_result_bytes` and `max_value_bytes`
count each of its occurrences. A row is copied in one step, so it may read at most `max_row_bytes` (16 MiB) of strings from one node or edge.
Read a larger element's properties in several queries.

An evaluation cannot pause. One expression may take `max_expression_steps` for a row, and all
expressions of that row, or all constants of the query, twice as many. On a gateway, a query whose
evaluation exceeds `max_event_loop_steps`, about 1 ms, starts again on a worker thread, at lower
priority. A storage node sends such a row to the gateway. Comparing long lists, and compiling and matching a
regular expression, count toward `max_event_loop_steps` too. A pattern of over about 4,000 instructions, such
as `.{1,999}`, always runs on a gateway's worker. Iterations, `=~`, and functions that build a string or a list from another, or a `range`, are never
evaluated inside an adjacency scan, behind `counting`, or `in each partition`.

Decoding one long list, such as an `IN` list or the keys of a value join, still delays a storage node's
other reads: 7 to 9 ms for 180,000 keys.

A query fails alone:

| Cause | Error |
| --- | --- |
| A query above 256 KiB, its request or its reply would leave its node less than 128 MiB, or an eighth of its memory limit if that is less, plus half of the query's own size | `THROTTLED` |
| It matches a text whose bytes times the pattern's instructions exceed 2^28, and another such match keeps running for a second | `THROTTLED` |
| An allocation fails | `LIMIT_EXCEEDED` |
| An internal check of the query's state fails; the node logs it | `INTERNAL` |
| Two replicas disconnect while they run one of its reads, which is then not sent to a third | `UNAVAILABLE` |

A replica that receives a read which it is still running does not start it again.

A storage node starts reads until they have done `read_work_per_iteration` of work in one iteration of its
loop, and then applies epochs. Further reads wait in a backlog of at most 16,384 reads and 128 MiB, in
which query texts take turns and expired reads are dropped. `storage_backlogged_reads_total` counts them.

A storage node runs up to 8 small sub-requests that arrive together as one batch, so that their cache
misses overlap. It never waits to fill a batch.

## Repeated aggregates and distinct counts

- **Aggregates of a hub's edges** cost the same for any window once a query repeats: `count`, `sum`, `avg`, `min`, `max`, `stDev` and `stDevP`, under deterministic filters
  and expressions of the edge's own properties. Time bounds and `edge.id <> $id` may differ between the queries. The first two to four queries scan. So does one that reads a neighbour's property or has a window on a list that is not in time order.
- **Distinct counts** of neighbours or of an edge property make no rows on the first hop, or behind one edge with a given id, under any deterministic filter of the edge.
  They do if one label is reached through two types or directions, if the filter builds strings or iterates, and for a property of a split hub. A percentile of a numeric edge property scans without rows.

A storage server declines a sub-request if it compiles another plan, as another version may. The gateway then asks another replica, and fails with `UNAVAILABLE` if all decline.
