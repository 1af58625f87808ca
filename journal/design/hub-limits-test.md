# Hubs, long reads and stored aggregates at their limits

A model tester of the storage core ran the unchanged build of `6ba5c5ec` as separate processes, on 6 CPUs of a shared machine. Timings are therefore rough.
The subjects were [the writer's turns](writer-turns.md), [scan threads](scan-threads.md), [background builds](aggregate-builds.md), the bounded checkpoint load and the leader's handover.

## Finds

No answer was wrong, and no acknowledged event was missing. All five finds are outages, and each passed with its trigger left out.

| Id | Trigger | Result | Cause | In 0.3.0 |
| --- | --- | --- | --- | --- |
| CRASH-313 | One of three replicas pauses for 10 s, beside 20,000 updates/s on a hub of 5 million edges | The hub is split in 5 of 5 runs. Its checkouts fail for 60 s, or for 2 s if its partition is larger. | The detector takes a catch-up for the update rate. Fragments start cold, and the cache of one partition is full. | The split, with 1 s of failures |
| CRASH-310 | A `PUT` replaces a distinct count over a million cards, or 20 small ones | It succeeds without their windows; in the first case checkouts fail for 61 s. Features beyond half of a partition's size never get aggregates. | A run that stores nothing counts as built. | The same caps, without the promise |
| CRASH-312 | A client repeats aggregates outside any set, with 1.15 reserves available | All upserts are throttled until 60 s after its last query; once for over 90 s. | Every read of a long list may fill the caches down to 7/8 of the reserve. | No |
| CRASH-311 | All storage nodes restart, and one partition stays down | All gateways fail `/readyz` for 3 minutes. | Builds wait for the closed epoch. | No |
| CRASH-314 | A query's excluded edge leaves the sliding window | A check fails, the window is lost, and 7 of 40 queries time out. | A background update subtracts excluded keys from a window that it has not moved. | No |

## What held

An independent reference replayed the events to each answer's stream position, and scanned its own copy of the edges. Queries were sums, extremes and distinct counts with time windows, filters and excluded edges,
at new and old epochs. Events were inserts, overwrites, edge and node deletes and expiry, while the query set was replaced every few seconds.

| Edges | Faults and changes | Events | Answers checked |
| --- | --- | --- | --- |
| 400,000 | 26 kills, stops, pauses and emptied disks; dropped properties, shorter TTLs; a split | 1,953,070 | 4,325 |
| 600,000 | 11 lowered memory limits, 4 stops of all storage nodes, a drain; schema changes | 1,385,140 | 3,842 |
| 300,000 | 5 splits and 5 merges beside 14 faults; schema changes | 901,170 | 13,861 |
| 300,000 | 9 episodes of stalling sequencers with 3 handovers, 2 kills, a drain and a rebalance; 3 splits and merges | 582,440 | 11,868 |
| 5,000,000 | 11 pauses, kills, stops and memory limits; schema changes | 2,189,040 | 742 |

A first run had one mismatch in 2,203 answers. That checker placed events at their acknowledgement's epoch, which only bounds the real one; none recurred with stream positions.

- Sets with 1,840 random query shapes were stored without a failed check.
- A storage node restarted in cgroups of 540 to 1,000 MiB, with 14 features on a graph of about 450 MiB, beside ten scanning clients. It was never killed.
- Scan threads started with 8 to 120 MiB of spare memory.
- Four restarts from large checkpoints, under limits of 1.7 to 3.3 GiB, gave the same sums.
- Beside three very costly expressions, no acknowledgement took over 65 ms.
- Restarts of single replicas and a drain failed none of about 12,000 checkouts with a timeout of 50 ms.

## Leads

- Adding or dropping an unrelated property of the edge type, or adding a TTL, failed a 5-million-edge hub's checkouts for about 0.3 s. So did 3,000 deletes of its cards, for 0.6 s. Both should grow with the hub.
- Ten large queries took the available memory below 3/4 of the reserve, which discarded the sets' aggregates and throttled upserts. The graph had under half of the limit.
- A distinct count whose bound is `datetime({epochMillis: $now}) - duration(...)` is not built in advance, although the bound is relative to the present.
- A build has no time limit, pins its epoch and has one thread. No expression was found that is both stored in tiles and slow enough to show harm.
- Not run: tens of thousands of tasks on the one thread for updates, the 256 reader slots with many workers, network faults, and a bounded load of a graph that nearly fills its limit.
