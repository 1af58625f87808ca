# One plan per checkout

## Problem

A checkout is 16 queries, and its target is 500 µs of server CPU. The proposal was to compile them into one graph of operators, which shares
lookups, scans and rounds. The profile shows what each kind of sharing can gain, and only the large gains were built.

All times are from a shared, busy machine, where equal runs differ by 5 to 10%. The checkout profile ran at scale 0.02 with its three long
windows cut to a second, so that scans of hubs do not hide the rest. "One zone" is two servers with half of the partitions each.

## Before

| Per checkout, one zone | Over HTTP | As one statement of `CALL`s |
| --- | --- | --- |
| Admission, epoch choice, age witness | Once | Once |
| Sub-requests | 25.7, half of them local | 25.7 |
| Sequential rounds | Those of the deepest query, about 2.9 | 24.7 |

The queries of a request start in one iteration of the event loop, and the transport joins an iteration's messages to a peer. So a round was
already one write per server. With direct reads, a checkout took 6.7 `send` calls at half of the capacity and 2.7 at saturation, its reply and the witnesses included. The metric of rounds hid that, because it adds the rounds of a request's queries.

## Changes

| Change | Gain alone |
| --- | --- |
| **Independent `CALL`s start together** (rule `parallel_calls`) | Rounds 24.7 to 2.9. Over Bolt at 2,000/s: p50 8.6 to 3.2 ms, p99 27 to 11 ms, CPU 2,076 to 1,485 µs (one pair, which includes the next row) |
| **A read of the server's own replica is a direct call** | Single queries at 50,000/s: 95.5, 91.5, 89.8 to 90.2, 88.1, 89.1 µs. Checkouts: none; see below |
| **Started reads get as much work in an iteration as new ones** | At 6,000 offered/s, checkouts that ran until their timeout: 1,762 to 12. Admission refuses the same total early. No change at 3,000/s |
| **A request keeps its slots until its slowest query ends** | With the real windows at scale 0.08 and 7,000 offered/s: 17,175 timeouts in 11 s to none in 9 s, answers 4,618 to 5,382/s, p50 102 to 44 ms. One run each. A second pair was starved of CPU by builds, and had 6,854 against 2,349 timeouts |

**`CALL`s.** The binder lowers each to an `UNWIND` of a subquery, which waited for the previous one and added a sort. The rule moves the subqueries into one
projection, whose misses the evaluator already collects in one pass. Starting every later subquery speculatively would run some that the query never
reaches, with their errors. So a subquery moves only past clauses that certainly keep the row: aggregates without keys, `OPTIONAL MATCH`, `OPTIONAL CALL`.
Below cluster version 4 the rule is off, since the plan's hash changes.

**Direct reads.** Only a result of the first slice returns in the call. A hold, a refusal or a long read stays a message, so retries and hedges are unchanged.
I expected a large gain for checkouts, because a local query now ends while its state is in the cache. Alternating runs gave 1,205, 1,135, 1,127 µs without
and 1,297, 1,243, 1,177 with it; simultaneous runs of one binary, with the events' CPU, gave 1,494, 1,610, 1,581 without and 1,501, 1,608, 1,616 with it.
So it gains nothing there, and may cost up to 9%, probably because eight reads no longer overlap their cache misses. Coordinator state was not cold to begin with:
in `query-bench` a query costs the coordinator 4.4 µs with 16 in flight and 5.0 with 512.

**Started reads.** A read that outlasted its first slice got one slice per iteration, while new reads got up to 32. The longest feature then timed out, after the
other 15 had been computed. The queue was in storage, where the gateway's admission cannot see it.

**Slots.** Storage's backlog gives each query text an equal share, so the costliest feature queues there. The other 15 freed their concurrency slots, which filled with
that feature: 256 of them are 250 ms of work. An ended query now retains its slot while another of its request runs, so the queue forms in the gateway, which refuses early.
A request retains at most 15, and all together count for at most 75% of the limit, so that a slow feature cannot block other requests. Both bounds are estimates.

**Timeouts and usage.** A query's own timeout counts from the choice of the epoch, so the wait for the request's events cannot use it up. Replies carry their CPU time.
A long read also reports its usage after every 16 slices, and later after each eighth of its work, because a query that timed out showed no cost at all.

## Where the rest goes

Worker µs per checkout at 5,000/s in one zone, as a query set, after column batches and before the changes to epochs and witnesses:

| Part | HTTP | Bolt |
| --- | --- | --- |
| Sub-requests: graph reads and operators; 47 of them decode the request | 398 | 419 |
| The coordinator's execution | 166 | 249 |
| Kernel and TLS | 156 | 127 |
| Admission, statement runner, dispatcher, read service | 92 | 73 |
| Client protocol | 41 | 26 |
| Framing, event loop, other | 52 | 49 |
| Total | 905 | 943 |

No function of the coordinator exceeds 7 µs. `query-bench --profile checkout` has the groups `checkout` and `checkout_calls`, which take 1.14 and 1.48 million instructions.

## Not built

| Option | Bound on its gain | Reason |
| --- | --- | --- |
| Common prefixes and scans run once | Five extra queries that are only the shared prefixes add 38 µs to 272 µs of storage time in `query-bench`, with their own fixed cost | The first scan pays the cache misses, and prefixes have about two edges. A stage would need several sinks, and errors and timeouts per sink. |
| One frame per round instead of one per sub-request | Part of 64 µs: dispatcher, read service and framing | Holds, deferrals and retries are per read, and would have to split the frame. |
| Constants evaluated once per request | 27 µs | A lookup per constant would keep much of it. |
| Local operators on the coordinator's own sink | About 75,000 of 1.14 million instructions | Sinks and operators behave differently on the two sides. |

Tried without gain: the program's text in huge pages (986 and 1,062 µs without, 996 and 1,154 with). Frames that keep their size and copy only non-null
slots (1.51 million instructions instead of 1.48 for the `CALL`s).
