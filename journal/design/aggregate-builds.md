# Building aggregates in the background

## Problem

Only reads built [tiles](partial-aggregates.md) and [sliding windows](sliding-distinct-counts.md), and only reads kept them. So the checkouts of a large hub timed out after a load, a restart,
a new feature and an idle minute ([CRASH-83](../bugs/CRASH-83-cold-partial-aggregates.md)), and near the memory limit for good ([CRASH-105](../bugs/CRASH-105-aggregates-discarded-before-the-throttle.md)).
A cold read scans its window twice per feature, on a thread that other queries need.

The limit is no failure at all: one pass per feature over the long lists, before the first checkout. At 25 ns per row for tiles and about 150 ns for a window, that is estimated at
20 s of CPU for the checkout profile's monthly features on 100 million edges. It cannot fit into a timeout, so something has to wait, and that wait must be bounded.

## Options

Only the last of each group was built.

| Question | Option | Verdict |
| --- | --- | --- |
| What to build | Checkpoint the aggregates | Serves only a restart. It would put values of deleted edges into further files, and tie a format to the evaluator. |
| | Replay sub-requests that were seen | Knows nothing after a load, or of a new feature. Their time bounds age. |
| | Gateways run each set for every hub | They lack the parameters and the hubs, and would run the whole query, on one replica. |
| | **Storage servers derive a one-row sub-request from the plan** | The row enters the aggregating expansion, so it does not matter how a query reaches the hub. The ordinary executor computes the key, so there is no second definition of it. |
| Which lists | A registry that every writer maintains | Five writers: apply, checkpoints, bulk builds, parallel replay, fragments. |
| | **A search of the node tables** | Repeats after 100 times its duration, if records have arrived. |
| A set's new version | Commit it, and let gateways switch later | Breaks "a definition from the request's epoch or a later one". |
| | **Build first, then commit** | No new state in the log. |

## Design

- A gateway's `AggregateMonitor` sends the texts of the sets to all storage servers, and polls their state. Storage servers hold no metadata, and a restarted one gets the texts at the next poll.
- `AggregateBuilder` has one task per query and list of 128 blocks or more. Builds run longest list first on worker threads: four while a replica is cold, otherwise one. Another thread runs the updates.
- A task is updated after 1,024 changes of its list, halfway to the horizon, after a change of the catalog, and at least every 20 s.
- Its read is a `BackgroundBuild`: it creates the structure at once, visits no other row, reverts nothing for an older epoch, and reports nothing. An unknown parameter is replaced by the current time,
  the widest window, or some edge id. A wrong replacement builds a useless structure, and cannot change an answer.
- A query outside the sets gets a task when its read asks for [warming](replica-warming.md). That task has the read's parameters, creates nothing, and ends after 10 minutes or when memory is short.

| Trap | Solution |
| --- | --- |
| The build of a new feature holds the mutex that the old features of the hub need | It holds it for one tile, lets spinning readers go first, and pauses after one has given up. |
| It holds the writer's latch | Slices of 40 µs with the priority of a scan, and a pause after each conflict |
| A window is built at one epoch, which the horizon may pass | A run pins its epoch until the next run has moved the result to a newer one. |
| The log of 16 MiB holds 8 s of a hot hub, less than a window's build | A list above 4 million edges may log 4 bytes per edge. |
| The first node delete scans a list without a neighbour index | The build creates those Bloom filters too. |
| A window that does not fit is built again and again | A run that stores nothing pauses for 50 times its duration. |
| A wait becomes an outage | It ends after 3 minutes, and ignores a server that is silent for a second. A serving gateway never withdraws; the status lists the cold nodes instead ([CRASH-320](../bugs/CRASH-320-rolling-restart-fails-all-gateways.md)). |
| A `PUT` is too short for the build | A replacement fails and can be repeated, since the old version serves. A new set is stored, since `NOT_FOUND` is worse than a cold hub. |

### Memory

| Available memory, in reserves | Before | Now |
| --- | --- | --- |
| 5/4 | All caches stop growing | Those outside the sets do, and so does a build beyond half of the graph's size |
| 9/8 | All are discarded | Those outside the sets are, and their tasks end |
| 1 | Upserts are throttled | The same |
| 7/8 | | The caches of the sets stop growing |
| 3/4, or an epoch waits for memory below 9/8 | | All are discarded |

An entry belongs to the sets while it has a `CacheClaim`, which each run of a set's task renews ([CRASH-310](../bugs/CRASH-310-aggregates-that-do-not-fit.md), [CRASH-312](../bugs/CRASH-312-other-queries-stop-upserts.md)).
The memory budget lists them as the consumer `aggregates`.

### Erasure

Nothing is written to a file. An update applies deletes and expiry as a read does, so a kept aggregate lags by at most 20 s. The parameters of a query outside the sets stay in memory for 10 minutes,
or a third of `erasure_delay_ms` if that is less.

## Measurements

All are from 8 CPUs of a shared machine, with one replica of 8 partitions, the checkout profile with 52% of the payments on one merchant, and a timeout of 200 ms. Old is `625fee8b`.
New is this design before its last rebase. The parts were not measured alone, and the driver's answers were not checked.

Failed checkouts of about 1,500 in the first 3 s, on a hub of 5 million edges beside 2,000 events/s, in alternating runs. `retention_ms` was 3,000, and the pause 6 s.

| After | Old | New |
| --- | --- | --- |
| A load, with a new set | 63; 132; 152 | 0; 50; 0 |
| A restart of all nodes | 138; 156; 174 | 0; 22; 0 |
| A pause | 86; 109; 98 | 0; 62; 0 |
| Seconds from the restart until `/readyz` passes | 8.0; 8.2; 9.0 | 9.5; 10.6; 8.0 |

All old failures were in the first second. Those of the second new run were spread over six of its nine seconds, and **their cause is unknown**. The machine was heavily loaded.
A later run on a hub of 2 million edges looked for lost aggregates: in each phase of 1,600 checkouts, no feature read more than 1.6 million edges in all, which is less than one scan of the hub.

One run each on a hub of 15 million edges with 20,000 updates/s, at 500 checkouts/s for 20 s. After 6 s a `PUT` replaced one tiled feature and one distinct count.

| | Old | New |
| --- | --- | --- |
| Failed in the first two seconds | 481 | 1 |
| Failed from the `PUT` on | 467 | 1 |
| Duration of the `PUT`, s | 0.0 | 4.9 |
| Worst second's p99 during that build, ms | | 20 |
| Idle cores afterwards | 0.050 | 0.062 |
| Resident memory, MB | 3,683 | 3,718 |

With 1.1 times the reserve available, 9 of 7,500 checkouts failed, all in one second, in one run. CRASH-105 had half of them fail.

## Wrong guesses

- The first version built a new list at the closed epoch that the storage server knew. That can precede the list's node, so it found nothing and counted as built. A task now waits for the epoch of its search.
- A `PUT` waited for the storage servers in each attempt, so 20 concurrent ones kept conflicting. It now waits once.
- The end of an upgrade would have failed `/readyz` on all gateways, since every replica then reports its first build. Reading the code found that; no test shows it.
- A test expected tiles for a lone `min`. The planner makes that a scan with a bound, which has none.

## Not reached

- An aggregate whose filter or expression has a parameter, or reads a property of the hub, is built only by its executions, so it is cold after a restart. So is a distinct count from a parameter such as `$since`.
- A new set whose build exceeds the `PUT`'s timeout, 10 s by default, starts cold. Such a read still builds on a query's thread.
- If partitions restart with all their replicas, a serving gateway stays ready, and their hubs are cold during the build.
- One list's tiles are built by one thread, and so is each window.
- A list that grows through events is found within a second, or 100 times the duration of the search.
- No run had a full-size partition, a hub of 100 million edges, or several replicas under load.

## Tests

`tests/cluster/queries/test_aggregate_builds.py` requires warm first reads of eight query shapes after a `PUT`, a restart and a bulk load; of three after 2.5 retention periods; and beside the throttle.
It compares answers with scans while builds run beside updates and node deletes. `aggregate_builder_test.cc` runs the builder in the simulator.
`ReadersAgreeWithScansBesideABackgroundBuild` runs a building thread beside three readers and the writer, and passed under ThreadSanitizer. The cluster tests were not run under it.
