# A checkout in one request

## Problem

A scorer that wrote its payment and then read its features needed a gapless `seq`, so each stateless worker took a stream of its own, and a new one after each timeout.
A dozen minutes of a trial left 2,899 streams, which made up 11,852 of 12,798 metric series. Each request repeated 26 texts and their parameters, and nothing showed which feature was slow.

## Exactly once without a stream per client

| Option | Verdict |
| --- | --- |
| One stream per gateway, with the gateway's own `seq` | A retry on another gateway is applied twice. |
| Treat upserts as idempotent | Wrong for `sum` rules, and a late retry undoes a later update or delete. |
| Ids in the replicated metadata | Every gateway would receive and retain 24 bytes per request that it never reads. |
| Ids in buckets by `request_time` | The cheapest expiry, but misses other events under a used id with a new time. |
| **Ids in the sequencers' state, one immutable group per epoch** | Chosen. A copy of the state shares the groups, and expiry drops whole groups. |

- An id is 96 bits of a hash, with 32 bits of a hash of the encoded events and the position: 24 bytes. With 64 bits and 3 million remembered ids, 100,000 requests/s would meet a false conflict about every second year.
- The hash is over records, not JSON, so a retry may order its fields differently.
- Every member keeps the index, in 256 tables. Building it on election would add millions of inserts to a failover, and one table would stall the log while it grows.
- The leader compares `request_time` with its last *sealed* timestamp, and the state drops ids by the *committed* one, which is never later. So a forgotten id always has a refused time.
- All outcomes of a batch are sent at its epoch's commit, also repetitions and conflicts. They then never rest on an uncommitted first attempt, which a new leader might lack.
- Each check (schema, time, node deletes) applies to one request, so that it cannot fail the others in its batch. Only the throttle holds a whole batch.
- Trim points of a log that cannot be trimmed would each pin 30 s of ids. Those older than 60 s drop theirs: no later leader can look them up.
- A gateway sends at most one batch per millisecond, for all its workers. Other intervals were not measured.

The request waits inside the query coordinator, as one that has no epoch yet. A separate stage before it would have let a pipelined read overtake it with an older epoch,
and pausing the connection would have allowed one write per connection and epoch. Events are submitted on arrival, after every check that could refuse the request for good.

**Backups** hold no ids, which can be 70 MB. They hold the greatest `request_time`, and the restored cluster refuses requests up to it. Refusing everything within 30 s of the
backup would also be safe, but blocks fresh requests after a quick restore. `backup recover` must do that if the graph is newer than every sequencer's state.

## Query sets

Sets are metadata, decoded once per gateway and shared by its loops. The coordinator takes the newest definition in the step that chooses the epoch, so a gateway that has
been paused cannot run an old definition on new data. Versioning sets by epoch was rejected: `at_epoch` could then not evaluate a new set on a recent epoch.

A request for a set neither sends nor parses texts, but still copies each and hashes it for the plan cache and the cost table. A microbenchmark of those three steps took 1.5 µs for
16 texts of 190 bytes, 0.3% of the target of 500 µs. A cache of plans per set would have saved part of that, and was not built.

A schema change that breaks a stored query is refused, because the alternative fails a feature of every checkout. The gateway checks it, as the leader has no planner, so two concurrent changes can pass each other.

## Statistics and streams

Each loop has its own tables, so recording takes no lock. Names and texts have separate limits, because clients that inline values create a new text per call. A full table evicts the quarter with the fewest recent calls.
The status and the metrics list the 100 longest of the 1,000 streams that advanced last. The 100 most recent ones would change with each scrape, and so create series without bound.

## Measurements

Single runs on 10 CPUs of a busy machine, for servers and driver together: checkout profile, scale 0.01, 4 partitions on 3 servers, 20,000 events/s. The latencies are mostly noise.

| Request | Rate | p50, ms | p99, ms | CPU per request, µs |
| --- | --- | --- | --- | --- |
| 16 texts | 2,000/s | 4.7 | 26 | 1,230 |
| Their query set | 2,000/s | 5.0 | 25 | 1,380 |
| The set, with the payment as `events` | 2,000/s | 10.1 | 28 | 1,320 |
| One lookup, with the payment | 10,000/s | 10.1 | 30 | 226 |
| The same for 40 s | 45,000/s of 50,000 offered; the rest throttled | 63 | timeout | 84 |

The set's saving is below the noise between these runs. In the last one, maintaining the index of ids took 1.3% of the servers' CPU. The oracle checked 7,824 answers of the third run, and none was wrong.

After close records had shortened the way to a saved epoch, the lookup with its payment had a p50 of 8.7 ms and a p99 of 23 ms at 10,000/s, and 13 and 73 ms at 30,000/s.
Whole checkouts at 10,000/s need more than these 10 CPUs. Requests that wait for one epoch start together, which may be why 0.1% were throttled in those later runs, at 30,000 lookups/s and at 2,000 checkouts/s.

`CheckoutSimulation` passed 400 seeds, and was run against five deliberate defects. Of its 16 seeds, these failed:

| Defect | Seeds |
| --- | --- |
| The leader ignores uncommitted ids | 16 |
| Snapshots omit the ids | 10 |
| Ids are forgotten after 15 s | 15 |
| Queries start at the commit instead of the close | 16 |
| A waiting request keeps its first definition of the set | 15 |
