# Journal

One entry for each design decision: the problem, the options, the measurements and what failed. The
figures are those of the commits that they describe; [docs/](../docs) has the current ones.

| Entry | Subject |
| --- | --- |
| [Epoch protocol](epoch-protocol.md) | Ordering input once; sealing, closing and throttling epochs |
| [Sequencer recovery](sequencer-recovery.md) | Voting safely with a disk that may be old or empty |
| [Freshness](freshness.md) | Bounding `age_ms` without synchronized clocks; choosing an epoch |
| [Membership](membership.md) | Adding, draining and replacing nodes under load |
| [Write-ahead log](write-ahead-log.md) | The durable log of sequencers and storage nodes |
| [Checkpoints](checkpoints.md) | Bounding the WAL without delaying reads; rebuilding replicas |
| [Backup](backup.md) | Copying one epoch online; restoring into another partition count |
| [Adjacency layout](adjacency-layout.md) | Compact edge lists and their versions |
| [Replicated indexes](replicated-indexes.md) | One copy per server, promotion, and the cost of tombstones |
| [Hub splitting](hub-splitting.md) | Spreading a hub's edges over all partitions |
| [Tail and memory tuning](tail-and-memory-tuning.md) | Long steps on a storage loop; memory per process; huge pages |
| [Query language](query-language.md) | Values, parser and binder |
| [Query execution](query-execution.md) | Moving rows to the data, in few rounds |
| [Query CPU cost](query-cpu-cost.md) | Cold state, huge pages, and what did not show on a cluster |
| [Query batching](query-batching.md) | Overlapping the cache misses of several sub-requests, and merging replies late |
| [Query slices](query-slices.md) | Growing, sorting and freeing in short steps |
| [Query breadth](query-breadth.md) | Counts, top-k and rewrites for other shapes of query |
| [Windows on a hub](hub-windows.md) | Column sketches, sort bounds and batches for long lists |
| [Scans and grouping](scans-and-grouping.md) | Prefilters; groups that finish in their partition; inline `OPTIONAL MATCH` |
| [Query path](query-path.md) | What a query costs in the gateway |
| [Query admission](query-admission.md) | Keeping throughput under overload |
| [Read scheduling](read-scheduling.md) | Sharing one thread among apply, short reads and scans |
| [Deadlines](deadlines.md) | What blocked a gateway's event loop, and where that work runs now |
| [Query overload](query-overload.md) | Bounding the read work of one loop iteration |
| [Large epochs](large-epochs.md) | A request that exceeded the message limit, and stopped the cluster |
| [Failover latency](failover-latency.md) | Pacing the backlog of an election; cut-off and slow-disk faults under load |
| [Hedging](hedging.md) | Choosing replicas, retrying and hedging |
| [Transport](transport.md) | The event loop, connections between nodes and HTTP framing |
| [Flush policy](flush-policy.md) | When a gateway writes its sub-requests |
| [Local transport](local-transport.md) | Unix-domain sockets on one host, and the cost of a wake-up |
| [Shared-memory reads](shared-memory-reads.md) | Polling instead of sleeping, between nodes on one host |
| [CPU scheduling](cpu-scheduling.md) | Staggered epochs and short time slices for nodes that share cores |
| [Transport security](transport-security.md) | Authentication and TLS, and their cost |
| [Kafka sources](kafka-source.md) | Fencing consumers; counting lag as staleness |
| [Bolt](bolt.md) | Mapping sessions and transactions to epochs |
| [Write path](write-path.md) | Apply, versions of a bulk load, the slice cache and restart time |
| [Resident memory](resident-memory.md) | Every byte of a loaded replica; insert epochs; compaction between sweeps |
| [Bulk load speed](bulk-load-speed.md) | Why pinning slowed loads, and when a loop leaves its CPU |
| [Import](import.md) | Validating and resuming CSV loads |
| [Console](console.md) | A web page without dependencies that shows untrusted values |
| [Dependencies](dependencies.md) | Libraries used and rejected; packaging |
| [Simulation](simulation.md) | Deterministic fault tests of the whole system |
| [Independent check](independent-check.md) | Recorded histories, checked offline against a separate model |
| [Sanitizers](sanitizers.md) | The whole suite under sanitizers |
| [Release checks](release-checks.md) | Races in tests; a new machine; the systemd unit |
| [Benchmark method](benchmark-method.md) | Generating the workload and checking answers |
| [Pinning in the benchmark](benchmark-cpu-pinning.md) | Why gateways and driver threads get their own cores |
| [Baseline](baseline.md) | The first end-to-end figures |
| [Separate machines](separate-machines.md) | Peak load, scaling and 1,000 nodes on a slow network |
| [Graceful shutdown](graceful-shutdown.md) | Rolling restarts and the loss of a zone |
| [Admission by cost](admission-by-cost.md) | Separate queues for cheap and costly query texts |
| [Aggregates on hubs, and spellings that were slow](aggregate-passes-and-spellings.md) | One pass over a list; rewrites of equivalent queries |
| [CSV cells that are valid but probably wrong](ambiguous-csv.md) | Refusing timestamps and null markers with two readings |
| [The benchmark's production profile, and its generator and oracle at scale 100](benchmark-production-profile.md) | Data shaped like a real payments graph |
| [Requests from web pages to a local cluster](browser-requests.md) | Origin and host checks without tokens |
| [Steps of the wall clock](clock-steps.md) | Keeping a wrong clock from expiring edges |
| [Comparisons that can never match](comparison-types.md) | An error instead of an empty result |
| [Bounds on what clients can hold](connection-limits.md) | Unread responses, idle connections and descriptors |
| [Dictionary codes and packed UUIDs](edge-strings.md) | Compact strings in edge lists |
| [Removing deleted data from the disks](erasure.md) | A time limit for deleted values in logs and checkpoints |
| [Rounding once](exact-arithmetic.md) | Averages, deviations and durations |
| [Comparing the stored graph between replicas](graph-hash.md) | Detecting divergence that equal input does not show |
| [Hop forwarding](hop-forwarding.md) | Passing rows between storage nodes |
| [Kafka sources: the same log, the same order](kafka-continuity.md) | Detecting a changed topic; merging its partitions |
| [Mapping messages to events](kafka-mapping.md) | Consuming a topic without rewriting its producer |
| [Lists in time order](lists-in-time-order.md) | Windows and totals with random edge ids |
| [Comparing random queries with Neo4j](neo4j-comparison.md) | A million generated queries, and each disagreement |
| [Loading a checkpoint on several threads](parallel-checkpoint-load.md) | Restart time of a large replica |
| [Java's regular expressions on RE2](regular-expressions.md) | Translating the syntax of `=~` |
| [Throttling on memory, disk space and slow partitions](resource-limits.md) | Stopping growth while deletes and reads go on |
| [An incomplete restore serves nothing](restore-state.md) | Readiness and epochs during a restore |
| [Shared readers](shared-readers.md) | Reading one replica from several threads |
| [Large values in many rows](shared-values.md) | Bounding the copies that a query makes |
| [Slow and lossy links](slow-links.md) | Timeouts that measure silence |
| [Stored formats that can change](stored-formats.md) | Versions, migrations and the cluster version |
| [The sequencers' state with long streams, many streams and large batches](stream-state.md) | Bounding snapshots and replay checks |
| [State that outlives an abort or a suspension](suspended-rows.md) | Rows of a query that yields or fails |
| [Ties that no index changes](tie-breaking.md) | A stable order of equal rows |
| [Named time zones](time-zones.md) | Zone rules in temporal values |
| [The cost of large values and hot elements](update-costs.md) | Making an event cost its own size |
| [Workers: one server per host](workers.md) | Replacing pinned processes with threads |
