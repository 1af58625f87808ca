# What a query costs in the gateway

## Roofline

A checkout query is one HTTP request, 2.2 rounds, and 2.9 sub-requests when partitions share 4
replica sets, or 6.1 when each has its own processes. On the 32-core AMD EPYC virtual machine used:

| Part | Unit cost | Per query, batched | Per query, 180 processes |
| --- | --- | --- | --- |
| `send`, with the receiver's wake-up | 5.5 µs or more; half is the wake-up | under 1 µs | 7 calls: 40 µs |
| `recv` and `epoll` | about 2 µs | under 1 µs | 7 calls: 14 µs |
| Parsing, planning, merging and encoding with warm caches | estimated | 6 µs | 8 µs |
| Floor | | 8 µs | 62 µs |

So one loop could serve about 120,000 queries/s when messages batch, and 16,000 when they cannot.
40,000 queries/s over 60 peers and 9 gateways is one sub-request per peer every 2 ms: batching those
costs more latency than the target allows, so that layout needs many gateways, not a faster one.

## Measured

| Set-up | Gateway CPU per query |
| --- | --- |
| One gateway, 4 storage servers, 1,024 in flight, few events | 16 µs: 63,000 queries/s (best run; 20,000 to 25,000 with the machine busy) |
| 3 pinned gateways, 12 storage servers, at capacity, with 250,000 events/s | 31 µs, event parsing included |
| 6 pinned gateways, 180 storage processes, 40,000 queries/s | 130 µs, event parsing included |

The first profile (4 gateways, 12 storage servers, 75 µs) was 37 µs of kernel, 21 µs of query
execution and 13 µs of HTTP and coordination. It led to one sub-request per replica set (5.1 to 2.9
per query; query-execution.md) and to the write pacer (flush-policy.md).

The rest of the gap is cache misses. The profile is flat, and its top entries are the first touch of
a query's state after a reply: finding an attempt in a list of one took 1.7% of all time, about
250 ns a call. Between a sub-request and its reply, hundreds of other queries and the kernel have
used the core's cache.

| Try | Result |
| --- | --- |
| Pools for requests, executions and reads; one timer for all deadlines and one for all hedges; a reused JSON parser and reply buffer | In the first version, so their gain was not measured alone. Allocation is 2 to 3% of the profile. |
| Less concurrency while the loop is saturated | About a quarter more answers under overload (query-admission.md). |
| Transparent huge pages for the whole heap | 41.8, 43.4, 37.0, 38.5 µs against 42.1, 40.3, 42.6, 21.5 µs, alternately: within the noise. Not adopted. |
| More gateways, each on its own core (180 processes, quiet machine) | p99 31 ms with 4 unpinned, 14 ms with 6 pinned, 12 ms with 9 pinned. 9 unpinned gave 69 and 126 ms, in a run whose host was contended. |

Not tried: handling the replies of one read in two passes, the first only prefetching each query's
state, as storage servers do across partitions.

## What can still block the loop

Replies are encoded, and long queries run, in slices of about 200 µs, and event bodies over 8 KiB
are parsed, and `/metrics` is assembled, on worker threads. Parsing one query request, compiling its text and encoding a single
value are not divided: a 256 KiB query text takes about 170 ms, once. Eleven shapes of generated text
(lists, maps, `CASE`, `OR` chains, many clauses or aggregates) took 4 to 58 ms at 60 kB and 12 to 87 ms
at 240 kB, answered or refused, so none is quadratic. Compiling on a worker is not built.
