# CRASH-16: Sorts, replies, subqueries, parameters and plans each exhausted a server's memory

## Found by

A model tester of resource limits.

## Symptom

Under `RLIMIT_DATA`, each of these ended a server: eight concurrent sorts; a reply of 940 MB of JSON; a batch
of 1,000 queries with 100 subqueries each; a parameter of 33 million elements; 2,100 distinct texts on a
schema of 1,000 labels.

## Cause

`max_memory_bytes` limited each query, but nothing limited their sum, and nothing counted a reply's text, a
parser's buffers or the state of subqueries. Pooled executions kept that state. The size of a plan was
estimated from its text.

## Fix

- `require_spare_memory` compares a query's growth with what the process's tightest limit really has left, and
  throws `THROTTLED`. It covers rows, large values, replies of storage nodes, the JSON text and the parser of
  a large request. A thread reads the process's memory once per 4 MiB of growth, and more often near the
  limit. A query below 256 KiB is never refused.
- Subqueries count toward `max_memory_bytes`, and a pooled execution keeps the state of at most 16.
- A list parameter is counted before it is built. A failed allocation of the parser is `THROTTLED`, not
  `INVALID_REQUEST`.
- A plan's size is measured by reflection.

## Rejected and open

A limit on `max_result_bytes` of text would refuse replies that work today. A fixed budget for all queries
would not see the memory that the graph takes. All runs used `RLIMIT_DATA`; none used a cgroup.

## Test

The tests "beyond the memory" and `test_subquery_state_counts_toward_max_memory_bytes` in
`tests/cluster/memory/test_query_isolation.py`, and `LongStep.PlanSizeGrowsWithTheSchema`. With the 1,000 labels, the
gateway now stays at 88 MiB.

## Cost

A query may be refused while its server is short of memory. A request above 128 KiB needs 15 times its size to
spare. The plan cache holds fewer plans of a large schema.
