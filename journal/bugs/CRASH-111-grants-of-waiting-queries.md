# CRASH-111: waiting requests for a query set ended a gateway

**Found by** a model tester of the core.

**Symptom.** 600 requests for a set of 100 queries, during a pause of storage, ended a gateway with a limit of 512 MiB with `std::bad_alloc`.

**Cause.** Each query could use 256 KiB without asking the budget, so that small queries continue on a full node. `max_pending_queries` allows 65,536 such grants,
a query that waits for a silent replica frees its slot, and each request's copy of the set's texts was not charged either.

**Fix.** A request has grants only if those of all pending queries, and their inputs, fit in half of the available memory, or if it is the only one.
Any other request needs spare memory from its first byte on: for its texts and entries on arrival, and for each query's stages, slots, sub-requests, replies and rows.
So does each compilation: every worker compiles a query set for itself, and without that check a late one ended the gateway in 14 of 60 runs of the test on a loaded machine. With it, none of 40 did.
The request gets `THROTTLED` otherwise. Its executions are pooled only up to 32 per worker, so that a burst's memory returns.

| Option | Why not |
| --- | --- |
| Start no query without a whole grant | 512 MiB would hold about 1,500 queries. Those of one paused partition would take them all, at a fraction of that size each. |
| Charge every query | The budget measures the process once per 4 MiB that a thread charges, which would put system calls on every query's path |

**Cost.** With grants, a request reads two counters that its admission reads anyway; each worker caches the limit when its view is updated. A gateway with 16 GiB available has grants for 32,768 queries.
On a node with less than an eighth of its limit available (at most 128 MiB), requests beyond the grants are throttled.

**Test.** `tests/cluster/memory/test_waiting_query_memory.py::test_requests_for_a_query_set`.
