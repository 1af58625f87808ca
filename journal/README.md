# Journal

One entry for each design decision: the problem, the options, the measurements and what failed. The
figures are those of the commits that they describe; [the manual](../docs/README.md) has the current ones.

## Epochs and sequencers

| Entry | Subject |
| --- | --- |
| [Epoch protocol](epoch-protocol.md) | Ordering input once; sealing, closing and throttling epochs |
| [Epoch latency](epoch-latency.md) | Fewer network trips from acceptance to a readable epoch |
| [Sequencer recovery](sequencer-recovery.md) | Voting safely with a disk that may be old or empty |
| [Sequencer thresholds](sequencer-parameters.md) | Intervals, queue bounds and log budgets |
| [Freshness](freshness.md) | Bounding `age_ms` without synchronized clocks; choosing an epoch |
| [Steps of the wall clock](clock-steps.md) | Keeping a wrong clock from expiring edges |
| [Large epochs](large-epochs.md) | A request that exceeded the message limit, and stopped the cluster |
| [The sequencers' state with long streams, many streams and large batches](stream-state.md) | Bounding snapshots and replay checks |
| [Failover latency](failover-latency.md) | Pacing the backlog of an election; cut-off and slow-disk faults under load |
| [Throttling on memory, disk space and slow partitions](resource-limits.md) | Stopping growth while deletes and reads go on |
| [Membership](membership.md) | Adding, draining and replacing nodes under load |
| [Graceful shutdown](graceful-shutdown.md) | Rolling restarts and the loss of a zone |

## The graph in memory

| Entry | Subject |
| --- | --- |
| [Adjacency layout](adjacency-layout.md) | Compact edge lists and their versions |
| [Lists in time order](lists-in-time-order.md) | Windows and totals with random edge ids |
| [Distinct neighbours](distinct-neighbors.md) | Counting a window from an index of repeats |
| [Costs of the production profile](production-profile-costs.md) | Memory and CPU time of lists with UUIDs |
| [Dictionary codes and packed UUIDs](edge-strings.md) | Compact strings in edge lists |
| [The cost of large values and hot elements](update-costs.md) | Making an event cost its own size |
| [Hub splitting](hub-splitting.md) | Spreading a hub's edges over all partitions |
| [Hub merging](hub-merging.md) | Returning a split hub's edges to its partition |
| [Windows on a hub](hub-windows.md) | Column sketches, sort bounds and batches for long lists |
| [Replicated indexes](replicated-indexes.md) | One copy per server, promotion, and the cost of tombstones |
| [Merge rules](merge-rules.md) | Upserts that commute |
| [Deletes with `suppress_for`](suppression.md) | Keeping a late upsert from re-creating a node |
| [Schema changes that delete data](schema-changes.md) | Drops and TTL changes at one epoch |
| [Write path](write-path.md) | Apply, versions of a bulk load, the slice cache and restart time |
| [Resident memory](resident-memory.md) | Every byte of a loaded replica; insert epochs; compaction between sweeps |
| [Tail and memory tuning](tail-and-memory-tuning.md) | Long steps on a storage loop; memory per process; huge pages |
| [Storage thresholds](storage-parameters.md) | Versions, totals, the sweep, replicated indexes and checkpoints |

## Disks and recovery

| Entry | Subject |
| --- | --- |
| [Write-ahead log](write-ahead-log.md) | The durable log of sequencers and storage nodes |
| [Checkpoints](checkpoints.md) | Bounding the WAL without delaying reads; rebuilding replicas |
| [Loading a checkpoint on several threads](parallel-checkpoint-load.md) | Restart time of a large replica |
| [Copying a replica from several peers](parallel-replica-copy.md) | Rebuild time |
| [Comparing the stored graph between replicas](graph-hash.md) | Detecting divergence that equal input does not show |
| [Removing deleted data from the disks](erasure.md) | A time limit for deleted values in logs and checkpoints |
| [Stored formats that can change](stored-formats.md) | Versions, migrations and the cluster version |

## Loading, backup and Kafka

| Entry | Subject |
| --- | --- |
| [Import](import.md) | Validating and resuming CSV loads |
| [CSV cells that are valid but probably wrong](ambiguous-csv.md) | Refusing timestamps and null markers with two readings |
| [The bulk load protocol](bulk-load.md) | Loading an empty cluster without the log |
| [Building a partition from runs](bulk-builder.md) | Packing, sorting and combining the rows of a bulk load |
| [Bulk load speed](bulk-load-speed.md) | Why pinning slowed loads, and when a loop leaves its CPU |
| [Sharded tools](sharded-tools.md) | Import, restore and backup by several processes |
| [Backup](backup.md) | Copying one epoch online; restoring into another partition count |
| [An incomplete restore serves nothing](restore-state.md) | Readiness and epochs during a restore |
| [Kafka sources](kafka-source.md) | Fencing consumers; counting lag as staleness |
| [Kafka sources: the same log, the same order](kafka-continuity.md) | Detecting a changed topic; merging its partitions |
| [Mapping messages to events](kafka-mapping.md) | Consuming a topic without rewriting its producer |
| [Sharing a topic among gateways](kafka-shared-partitions.md) | One lease with several consumers |

## Language and planner

| Entry | Subject |
| --- | --- |
| [Query language](query-language.md) | Values, parser and binder |
| [Quantified path patterns](quantified-paths.md) | A repeated path as the body of a variable-length loop |
| [Comparisons that can never match](comparison-types.md) | An error instead of an empty result |
| [Rounding once](exact-arithmetic.md) | Averages, deviations and durations |
| [Java's regular expressions on RE2](regular-expressions.md) | Translating the syntax of `=~` |
| [Named time zones](time-zones.md) | Zone rules in temporal values |
| [Ties that no index changes](tie-breaking.md) | A stable order of equal rows |
| [Planner rules](planner-rules.md) | When each optimization applies |
| [Query breadth](query-breadth.md) | Counts, top-k and rewrites for other shapes of query |
| [Scans and grouping](scans-and-grouping.md) | Prefilters; groups that finish in their partition; inline `OPTIONAL MATCH` |
| [Aggregates on hubs, and spellings that were slow](aggregate-passes-and-spellings.md) | One pass over a list; rewrites of equivalent queries |

## Query execution

| Entry | Subject |
| --- | --- |
| [Query execution](query-execution.md) | Moving rows to the data, in few rounds |
| [Hop forwarding](hop-forwarding.md) | Passing rows between storage nodes |
| [Splitting the pipeline](pipeline-split.md) | Queues, a scheduler and a forwarder |
| [Query path](query-path.md) | What a query costs in the gateway |
| [Query CPU cost](query-cpu-cost.md) | Cold state, huge pages, and what did not show on a cluster |
| [Query batching](query-batching.md) | Overlapping the cache misses of several sub-requests, and merging replies late |
| [Query slices](query-slices.md) | Growing, sorting and freeing in short steps |
| [State that outlives an abort or a suspension](suspended-rows.md) | Rows of a query that yields or fails |
| [Large values in many rows](shared-values.md) | Bounding the copies that a query makes |
| [Query admission](query-admission.md) | Keeping throughput under overload |
| [Admission by cost](admission-by-cost.md) | Separate queues for cheap and costly query texts |
| [Query overload](query-overload.md) | Bounding the read work of one loop iteration |
| [Read scheduling](read-scheduling.md) | Sharing one thread among apply, short reads and scans |
| [Deadlines](deadlines.md) | What blocked a gateway's event loop, and where that work runs now |
| [Hedging](hedging.md) | Choosing replicas, retrying and hedging |

## Threads, transport and clients

| Entry | Subject |
| --- | --- |
| [Workers: one server per host](workers.md) | Replacing pinned processes with threads |
| [Shared readers](shared-readers.md) | Reading one replica from several threads |
| [CPU scheduling](cpu-scheduling.md) | Staggered epochs and short time slices for nodes that share cores |
| [Transport](transport.md) | The event loop, connections between nodes and HTTP framing |
| [Flush policy](flush-policy.md) | When a gateway writes its sub-requests |
| [Local transport](local-transport.md) | Unix-domain sockets on one host, and the cost of a wake-up |
| [Shared-memory reads](shared-memory-reads.md) | Polling instead of sleeping, between nodes on one host |
| [Slow and lossy links](slow-links.md) | Timeouts that measure silence |
| [Transport security](transport-security.md) | Authentication and TLS, and their cost |
| [Bounds on what clients can hold](connection-limits.md) | Unread responses, idle connections and descriptors |
| [Requests from web pages to a local cluster](browser-requests.md) | Origin and host checks without tokens |
| [Bolt](bolt.md) | Mapping sessions and transactions to epochs |
| [Console](console.md) | A web page without dependencies that shows untrusted values |

## Tests and releases

| Entry | Subject |
| --- | --- |
| [Simulation](simulation.md) | Deterministic fault tests of the whole system |
| [Independent check](independent-check.md) | Recorded histories, checked offline against a separate model |
| [Comparing random queries with Neo4j](neo4j-comparison.md) | Generated queries, and each disagreement |
| [Sanitizers](sanitizers.md) | The whole suite under sanitizers |
| [The time of CI](ci-time.md) | Running its stages in parallel |
| [Release checks](release-checks.md) | Races in tests; a new machine; the systemd unit |
| [Dependencies](dependencies.md) | Libraries used and rejected; packaging |

## Benchmarks

| Entry | Subject |
| --- | --- |
| [Runs of 0.2.0](runs-0.2.0.md) | The runs behind the current figures |
| [Full size](full-size.md) | 400 million nodes and 12 billion edges on 180 machines |
| [Runs of 0.1.0](runs-0.1.0.md) | That release against its targets, the baseline and the peers |
| [Baseline](baseline.md) | The first end-to-end figures |
| [Separate machines](separate-machines.md) | Peak load, scaling and 1,000 nodes on a slow network |
| [Benchmark method](benchmark-method.md) | Generating the workload and checking answers |
| [The benchmark's production profile, and its generator and oracle at scale 100](benchmark-production-profile.md) | Data shaped like a real payments graph |
| [Driver limits](benchmark-driver-limits.md) | The driver and the oracle at full size and at high event rates |
| [Pinning in the benchmark](benchmark-cpu-pinning.md) | Why gateways and driver threads get their own cores |
