# CRASH-9: One read query aborted every replica of a partition

## Found by

A model tester of resource limits.

## Symptom

`WHERE t.amount > size(replace(a.name, '', a.name))`, with a name of 100 KB, ended all three storage servers
with `std::bad_alloc` under a limit of 768 MiB.

## Cause

`replace` grew its output up to `max_value_bytes` before anything refused it. A bound of an edge scan was
evaluated without the fallback to the gateway. Nothing caught a failed allocation. The gateway repeated the
read after each lost connection.

## Fix

- `replace`, `split`, `range` and concatenation check the size of their result before they build it, against
  the limits and the memory that the process has left.
- The planner keeps such calls out of scan bounds, counted expansions and stages that a partition completes.
- `run_isolated` turns any exception of a sub-request, a query or a compilation into that query's error. The
  object that ran it is destroyed instead of being pooled.
- A query above 256 KiB grows only while the process has memory to spare (CRASH-16).
- A read is not sent again once two live replicas have disconnected while they had it.

## Rejected and open

A read that stays silent is still hedged to every replica, because two of them may be paused. So the limit on
disconnections helps only if a replica ends within the hedge delay or has deferred the read.

## Test

`test_huge_value_in_an_edge_bound_fails_alone` in `tests/cluster/memory/test_query_isolation.py`,
`ReadDispatcherTest.DoesNotPassOnAReadAfterWhichTwoReplicasHaveEnded` and `QueryIsolationTest`. In the
original scenario the servers now peak at 19 MiB.

## Cost

A query whose read meets two unrelated disconnections fails with the retryable `UNAVAILABLE`. During a rolling
upgrade, replicas of the other version decline the plans that changed, and the gateway asks the next replica.
