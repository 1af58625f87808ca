# Comparing random queries with Neo4j

## Problem

Version 0.1.0 passed the TCK and still returned wrong rows, for example after an aborted
`allShortestPaths` search. Its differential test compared two builds of this engine, so it could not
see a fault that both had. `tests/peers/neo4j` replaces it with an independent implementation.

## Design

A seed is a random schema, a history of events with four snapshots, and about 195 queries. Neo4j
5.26 answers each once, and the recording is replayed:

| Configuration | Seeds |
| --- | --- |
| One partition, default budgets | All |
| 2 to 16 partitions, split hubs, mostly old epochs and shuffled, repeated replies | All |
| The same with a work budget of 1, and the thresholds of pages, batches and hubs at their minimum | All |
| Intermediate budgets and thresholds | A third |
| A random quarter of the planner's rules disabled | A third of those with small graphs |
| A real cluster over HTTP, at old epochs and after a restart | 2% |

**Determinism comes from types.** The generator tracks which values are unordered lists, approximate
floats or an arbitrary shortest path, and uses them only where that cannot change the result. An inner
`LIMIT` follows a total order. For a last `LIMIT` that cuts through ties, Neo4j returns all rows and
the comparison accepts any valid selection. Whether a row's error is reached depends on the plan, so
boundary values and errors are compared in queries without a graph.

## What was tried

| Attempt | Result |
| --- | --- |
| Each text on 4 snapshots | 3.5 s per seed and JVM; 21 of 25 stack samples were in Neo4j's planner. |
| Each text on 5 graphs of 4 snapshots (kept) | About 1.8 s per seed and JVM, on a similarly loaded machine. |
| Only an upper bound on the estimated rows | 56% of the graph queries returned rows. With a lower bound, 70%. |
| Disabling any planner rule | Without `quantifier_pushdown`, 9 of 120 seeds timed out in `shortestPath`. That rule stays on. |
| An `all()` predicate to give Neo4j's `shortestPath` edge uniqueness | It worked only if Neo4j bound the other edge first. A `CALL` now fixes the order. |
| `OPTIONAL CALL` in place of the first `OPTIONAL MATCH` of subqueries too | Neo4j's answer to a query that had agreed changed. It is used only where a defect is known. |

Wrong guesses:

- The minimum budgets were expected to find the most. On a build with the aborted-search fault, two
  `shortestPath` queries in 120 seeds failed, both only with *intermediate* budgets. They pass since the fix.
- The first wrong counts were faults of the test's model: an upsert of an expired edge starts without
  its old properties, and one that has already expired still creates its endpoints.

## Results

The first 30,000 queries found these faults, which are fixed: `stDev` of no values was 0; `1 || 5` was
6; `trim` removed no-break spaces; `toLower('İ')` lost its dot; `toInteger('1e400')` was null;
`round(-0.0, 2)` was negative; and `duration.between` had mixed signs going back from a month's end.

Seeds 0 to 5,319 at commit 133c516:

| | Count |
| --- | --- |
| Queries | 1,033,049 |
| Distinct texts, counted on each of 19 machines and summed | 51,082 |
| Graph queries: with rows; empty; error in Neo4j; too slow or too large there | 592,926; 248,179; 6,204; 3,891 |
| Queries without a graph: a value; an error in Neo4j | 159,777; 22,072 |
| Executions, of which 26,007 over HTTP | 3,684,694 |
| Agreed | 3,639,837 |
| No answer from Neo4j to compare with | 22,655 |
| A listed difference | 21,460 |
| Disagreed | 742 |

None of the 742 was a wrong answer of epochgraph. 290 were queries without a graph, whose
differences are now listed in `differences.py`. The others came from 15 texts. In 13, Neo4j contradicts itself:

| Texts | Defect of Neo4j 5.26.30 | Evidence |
| --- | --- | --- |
| 3 | `OPTIONAL MATCH ... WHERE x <= COUNT {...}` drops the rows whose count is 0 | `MATCH` and `size([...])` keep them |
| 3 | `MATCH (n:C) OPTIONAL MATCH p = (n:!C)` binds `p` | `MATCH` finds nothing |
| 3 | `n {.x, .s, other: n.x}` inside `CASE` has wrong values | Its other runtime agrees with epochgraph |
| 2 | After an empty `OPTIONAL MATCH`, a sorted `coalesce(n.y, 1)` is null | It is 1 without `ORDER BY` |
| 1 | `EXISTS { (n)-[r]->(n) }` holds for a bound `r` | `startNode(r) = endNode(r)` is false in that row |
| 1 | `WITH count(*)` has no row for empty input in a correlated subquery | `RETURN count(*)` has one |

Two are costs of epochgraph. They are not fixed and not listed, so a long run still reports them:

- Seed 2806: a query with `[:E*0..]` exceeds 30 s. The predicates on one end of the pattern match
  nothing; the planner probably enumerates paths from the other.
- Seed 3949: grouping by 113,563 lists of about 18 edges exceeds `max_memory_bytes` (1 GiB).

A second run at `c931f4b`, with lists in time order and hop forwarding, had 1,025,296 queries and 3,613,116
executions that agreed. 32 executions of four query texts disagreed. Two texts are the costs above. In the other two,
Neo4j's `DISTINCT` and `UNION` merge maps with different keys whose values are null (seeds 96, 99 and 1420).
For seed 1420 it returns 18 rows, but counts 19, as epochgraph does, when the query is wrapped in `CALL {}`.

Not compared: `rand()`, `EXPLAIN`, `PROFILE`, the `epochgraph.*` functions, Bolt, and which kind of
error a query fails with.
