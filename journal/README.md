# Journal

One entry for each design decision: the problem, the options, the measurements and what failed. The
figures are those of the commits that they describe; [docs/](../docs) has the current ones.
Some commit ids [no longer resolve](design/unreleased-work.md#commit-ids-that-no-longer-resolve).

| Entry | Subject |
| --- | --- |
| [Epoch protocol](design/epoch-protocol.md) | Ordering input once; sealing, closing and throttling epochs |
| [Sequencer recovery](design/sequencer-recovery.md) | Voting safely with a disk that may be old or empty |
| [Freshness](design/freshness.md) | Bounding `age_ms` without synchronized clocks; choosing an epoch |
| [Membership](design/membership.md) | Adding, draining and replacing nodes under load |
| [Write-ahead log](design/write-ahead-log.md) | The durable log of sequencers and storage nodes |
| [Checkpoints](design/checkpoints.md) | Bounding the WAL without delaying reads; rebuilding replicas |
| [Backup](design/backup.md) | Copying one epoch online; restoring into another partition count |
| [Adjacency layout](design/adjacency-layout.md) | Compact edge lists and their versions |
| [Replicated indexes](design/replicated-indexes.md) | One copy per server, promotion, and the cost of tombstones |
| [Hub splitting](design/hub-splitting.md) | Spreading a hub's edges over all partitions |
| [Tail and memory tuning](design/tail-and-memory-tuning.md) | Long steps on a storage loop; memory per process; huge pages |
| [Query language](design/query-language.md) | Values, parser and binder |
| [Query execution](design/query-execution.md) | Moving rows to the data, in few rounds |
| [Query CPU cost](design/query-cpu-cost.md) | Cold state, huge pages, and what did not show on a cluster |
| [Query batching](design/query-batching.md) | Overlapping the cache misses of several sub-requests, and merging replies late |
| [Column batches](design/column-batches.md) | Running the operators on many rows at once, and where the rest of a query's instructions go |
| [One plan per checkout](design/one-plan-per-checkout.md) | Parallel `CALL`s, direct reads, a request's slots, and the sharing that would gain little |
| [Query slices](design/query-slices.md) | Growing, sorting and freeing in short steps |
| [Query breadth](design/query-breadth.md) | Counts, top-k, ties and rewrites for other shapes of query |
| [Partial aggregates](design/partial-aggregates.md) | Stored aggregates of long lists, for any filter and expression |
| [Aggregating a block column by column](design/vectorized-folds.md) | Fast scans and tile builds, no branch totals, one log of changes |
| [Joined tiles](design/joined-tiles.md) | Where a checkout's CPU time goes; cheaper changes of stored aggregates |
| [The CPU budget of a checkout](design/checkout-budget.md) | By feature, merchant size and part; four small gains, and eight experiments without one |
| [A hot partition](design/hot-partition.md) | Why the readers of a hub throttled its writer; versions of tiles, and who waits for whom |
| [Replica warming](design/replica-warming.md) | Stored aggregates that are ready after a failover |
| [Returning servers](design/returning-servers.md) | Readiness while cut off or catching up; cold replicas; the epoch during a stall |
| [Windows on a hub](design/hub-windows.md) | Column sketches, sort bounds and batches for long lists |
| [Scans and grouping](design/scans-and-grouping.md) | Prefilters; groups that finish in their partition; inline `OPTIONAL MATCH` |
| [Query path](design/query-path.md) | What a query costs in the gateway |
| [Query admission](design/query-admission.md) | Keeping throughput under overload |
| [Read scheduling](design/read-scheduling.md) | Sharing one thread among apply, short reads and scans |
| [Deadlines](design/deadlines.md) | What blocked a gateway's event loop, and where that work runs now |
| [Query overload](design/query-overload.md) | Bounding the read work of one loop iteration |
| [Large epochs](design/large-epochs.md) | A request that exceeded the message limit, and stopped the cluster |
| [Failover latency](design/failover-latency.md) | Pacing the backlog of an election; cut-off and slow-disk faults under load |
| [Hedging](design/hedging.md) | Choosing replicas, retrying and hedging |
| [Transport](design/transport.md) | The event loop, connections between nodes and HTTP framing |
| [Flush policy](design/flush-policy.md) | When a gateway writes its sub-requests |
| [Local transport](design/local-transport.md) | Unix-domain sockets on one host, and the cost of a wake-up |
| [Shared-memory reads](design/shared-memory-reads.md) | Polling instead of sleeping, between nodes on one host |
| [CPU scheduling](design/cpu-scheduling.md) | Staggered epochs and short time slices for nodes that share cores |
| [Transport security](design/transport-security.md) | Authentication and TLS, and their cost |
| [Kafka sources](design/kafka-source.md) | Fencing consumers; counting lag as staleness |
| [Bolt](design/bolt.md) | Mapping sessions and transactions to epochs |
| [Write path](design/write-path.md) | Apply, versions of a bulk load, the slice cache and restart time |
| [The cost of a record](design/apply-cost.md) | Instructions of apply, AES checksums, node deletes, and where the bytes are |
| [Resident memory](design/resident-memory.md) | Every byte of a loaded replica; insert epochs; compaction between sweeps; the production profile at its peak |
| [Bulk load speed](design/bulk-load-speed.md) | Why pinning slowed loads, and when a loop leaves its CPU |
| [Import](design/import.md) | Validating and resuming CSV loads |
| [Warehouse files](design/warehouse-files.md) | Parquet, export and S3: libraries, types and locks |
| [Console](design/console.md) | A web page without dependencies that shows untrusted values |
| [Dependencies](design/dependencies.md) | Libraries used and rejected; packaging |
| [Simulation](design/simulation.md) | Deterministic fault tests of the whole system |
| [Independent check](design/independent-check.md) | Recorded histories, checked offline against a separate model |
| [Sanitizers](design/sanitizers.md) | The whole suite under sanitizers |
| [Release checks](design/release-checks.md) | Races in tests; a new machine; the systemd unit |
| [Benchmark method](design/benchmark-method.md) | Generating the workload and checking answers |
| [Pinning in the benchmark](design/benchmark-cpu-pinning.md) | Why gateways and driver threads get their own cores |
| [Baseline](design/baseline.md) | The first end-to-end figures |
| [Separate machines](design/separate-machines.md) | Peak load, scaling and 1,000 nodes on a slow network |
| [Graceful shutdown](design/graceful-shutdown.md) | Rolling restarts and the loss of a zone |
| [Admission by cost](design/admission-by-cost.md) | Separate queues for cheap and costly query texts |
| [Ring queries and planner estimates](design/ring-queries.md) | One search for many targets; staged estimates; long common prefixes |
| [Aggregates on hubs, and spellings that were slow](design/aggregate-passes-and-spellings.md) | One pass over a list; rewrites of equivalent queries |
| [CSV cells that are valid but probably wrong](design/ambiguous-csv.md) | Refusing timestamps and null markers with two readings |
| [The benchmark's production profile, and its generator and oracle at scale 100](design/benchmark-production-profile.md) | Data shaped like a real payments graph |
| [The benchmark's checkout profile, and its baseline](design/benchmark-checkout-profile.md) | 27 features over a month in one request, and what each query costs |
| [Requests from web pages to a local cluster](design/browser-requests.md) | Origin and host checks without tokens |
| [Steps of the wall clock](design/clock-steps.md) | Keeping a wrong clock from expiring edges |
| [Comparisons that can never match](design/comparison-types.md) | An error instead of an empty result |
| [Bounds on what clients can hold](design/connection-limits.md) | Unread responses, idle connections and descriptors |
| [Dictionary codes and packed UUIDs](design/edge-strings.md) | Compact strings in edge lists |
| [Removing deleted data from the disks](design/erasure.md) | A time limit for deleted values in logs and checkpoints |
| [Rounding once](design/exact-arithmetic.md) | Averages, deviations and durations |
| [Comparing the stored graph between replicas](design/graph-hash.md) | Detecting divergence that equal input does not show |
| [Hop forwarding](design/hop-forwarding.md) | Passing rows between storage nodes |
| [Kafka sources: the same log, the same order](design/kafka-continuity.md) | Detecting a changed topic; merging its partitions |
| [Mapping messages to events](design/kafka-mapping.md) | Consuming a topic without rewriting its producer |
| [Lists in time order](design/lists-in-time-order.md) | Windows and totals with random edge ids |
| [Comparing random queries with Neo4j](design/neo4j-comparison.md) | A million generated queries, and each disagreement |
| [Loading a checkpoint on several threads](design/parallel-checkpoint-load.md) | Restart time of a large replica |
| [Checkpoints of at most four times the WAL](design/checkpoint-write-ratio.md) | The write ratio, dividing hubs in a replay, and one partition at full size |
| [Replaying the WAL on several threads](design/parallel-replay.md) | Fewer checkpoints of a large replica; why there are no difference files |
| [Java's regular expressions on RE2](design/regular-expressions.md) | Translating the syntax of `=~` |
| [Throttling on memory, disk space and slow partitions](design/resource-limits.md) | Stopping growth while deletes and reads go on |
| [One memory budget per process](design/memory-budget.md) | Measured memory, less what was promised |
| [Work within its reserved space](design/capacity.md) | Widened edge blocks, one disk budget, and the size of moves |
| [An incomplete restore serves nothing](design/restore-state.md) | Readiness and epochs during a restore |
| [Shared readers](design/shared-readers.md) | Reading one replica from several threads |
| [Large values in many rows](design/shared-values.md) | Bounding the copies that a query makes |
| [Slow and lossy links](design/slow-links.md) | Timeouts that measure silence |
| [Stored formats that can change](design/stored-formats.md) | Versions, migrations and the cluster version |
| [The sequencers' state with long streams, many streams and large batches](design/stream-state.md) | Bounding snapshots and replay checks |
| [State that outlives an abort or a suspension](design/suspended-rows.md) | Rows of a query that yields or fails |
| [Ties that no index changes](design/tie-breaking.md) | A stable order of equal rows |
| [Named time zones](design/time-zones.md) | Zone rules in temporal values |
| [The cost of large values and hot elements](design/update-costs.md) | Making an event cost its own size |
| [Workers: one server per host](design/workers.md) | Replacing pinned processes with threads |
| [Class splits](design/class-splits.md) | A query front end per loop, the leader's parts, and one place that applies an epoch |
| [The time of CI](design/ci-time.md) | Four parallel phases |
| [Three failing simulation seeds](design/simulation-seeds-of-0.2.0.md) | Found while fixing the bugs below |
| [The work that was set aside after 0.2.0](design/unreleased-work.md) | Where it is, and the bugs that it named |
| [What the fixes of 0.2.1 cost](design/cost-of-the-fixes.md) | The checkout workload on 0.2.0 and 0.2.1 |
| [Decoders that accept a closed list of features](design/closed-decoders.md) | A closed list of Avro and Protobuf features; exact decimals |
| [Every command carries what its client has read](design/command-conditions.md) | Why a late copy of a command has no effect |
| [What a cluster remembers of imported files](design/import-records.md) | Keys, ids and sums that outlive a schema or an option |
| [Where the time goes at full size](design/time-table-0.3.0.md) | 12 billion edges on 180 machines: the limits, the waits and the tail |
| [Building aggregates in the background](design/aggregate-builds.md) | No cold hub after a load, a restart, a new feature or a pause |
| [Polling while wake-ups are late](design/late-wake-ups.md) | Polling by the measured wake-up delay; a model of a busy hypervisor |
| [Load shedding](design/load-shedding.md) | Admission under a sustained overload |
| [A standby thread takes over a stalled worker](design/loop-takeover.md) | A stalled worker's connections without a change of clients |
| [Long reads on idle cores](design/scan-threads.md) | Scans leave the workers |
| [Keeping clients and reads off slow machines](design/slow-machines.md) | Readiness, replica choice and hedges by each machine's delay |
| [The stream on many starved hosts](design/stream-on-starved-hosts.md) | The leader's messages, and the wait for stalled gateways |
| [Where the time goes at full size, after the speed changes](design/time-table-after-speed-changes.md) | The same cluster with and without the new mechanisms |
| [Turns for a partition's writer](design/writer-turns.md) | No reader starves a hub's writer |
| [The limits after the speed changes](design/limits-after-speed-changes.md) | Two comparisons with 0.3.0 on an idle machine; each new mechanism switched off |

## After 0.2.1

- [The driver and the oracle at full size and at high event rates](design/benchmark-driver-limits.md)
- [Building a partition from runs](design/bulk-builder.md)
- [Bulk loads under the rules of 0.2.1](design/bulk-load-invariants.md)
- [The bulk load protocol](design/bulk-load.md)
- [Upserts with if_exists](design/conditional-upserts.md)
- [The console: one request's result under another's text, and one id read as another](design/console-attribution.md)
- [CSV: rules in place of guesses about quotes, headers and columns](design/csv-rules.md)
- [Distinct neighbours of a hub](design/distinct-neighbors.md)
- [Sliding windows for distinct counts](design/sliding-distinct-counts.md)
- [An edge's id comes from its row](design/edge-ids-from-rows.md)
- [The empty string is no new id](design/empty-ids.md)
- [From acceptance to a readable epoch](design/epoch-latency.md)
- [Close records, and the messages of an epoch](design/close-records.md)
- [Live traffic first](design/live-traffic-first.md)
- [400 million nodes and 12 billion edges](design/full-size.md)
- [Full size, three sites and a soak](design/cluster-runs-0.3.0.md)
- [Three sites after the hot partition's fix](design/three-sites-after-the-hot-partition.md)
- [Hub merging](design/hub-merging.md)
- [Mapping a source's messages on several threads](design/kafka-converter-pool.md)
- [The CPU time of a mapped message](design/mapping-cost.md)
- [A Kafka source halts instead of guessing](design/kafka-halts.md)
- [Node deletes in a topic with several partitions](design/kafka-node-deletes.md)
- [Sharing a topic's partitions among gateways](design/kafka-shared-partitions.md)
- [Mappings: reading an absent field is an error](design/mapping-absent-fields.md)
- [Mappings: binary keys and units of time](design/mapping-formats-and-units.md)
- [Avro, Protobuf and the schema registry](design/avro-and-protobuf.md)
- [Merge rules](design/merge-rules.md)
- [Merging 25a88fa onto 0.2.1](design/merging-unreleased-work.md)
- [Further spellings of Neo4j 5](design/neo4j-spellings.md)
- [Copying a replica from several peers](design/parallel-replica-copy.md)
- [Splitting the pipeline, and the queries that lose to PostgreSQL](design/pipeline-split.md)
- [The planner's rules and their thresholds](design/planner-rules.md)
- [Where the production profile spends CPU and memory](design/production-profile-costs.md)
- [A checkout in one request: request ids, query sets and statistics](design/checkout-requests.md)
- [Checkouts that carry their payment: overload, admission and the oracle](design/carried-checkouts.md)
- [Server cores at peak load](design/cores-at-peak.md)
- [A pipeline for apply, and reads that do not sleep](design/apply-pipeline.md)
- [Stalls of apply, sleeping workers, and every resident byte](design/apply-stalls.md)
- [Rounds of the age witness](design/witness-rounds.md)
- [The remaining options of the query path](design/query-path-options.md)
- [Quantified path patterns](design/quantified-paths.md)
- [A recovery refuses whatever its files do not prove](design/recovery-rule.md)
- [A repeated event is skipped only if it was compared](design/replay-rule.md)
- [Benchmark runs of version 0.1.0](design/runs-0.1.0.md)
- [Benchmark runs of version 0.2.0](design/runs-0.2.0.md)
- [Benchmark runs of version 0.3.0](design/runs-0.3.0.md)
- [Schema changes that delete data](design/schema-changes.md)
- [Intervals, queue bounds and rules of the sequencers](design/sequencer-parameters.md)
- [Charges and thresholds of the throttle](design/resource-parameters.md)
- [Thresholds and corner cases of the client interfaces](design/interface-parameters.md)
- [Import, restore and backup by several processes](design/sharded-tools.md)
- [Comparing a property that has several types](design/single-type-comparisons.md)
- [Thresholds of the storage engine and its checkpoints](design/storage-parameters.md)
- [Deletes with suppress_for](design/suppression.md)
- [Reading at an unconfirmed time](design/unconfirmed-time.md)
- [A URL was taken for a local path](design/url-locations.md)
- [All features in one simulated run](design/combined-simulation.md)
- [Kafka sources, backups and restores in the simulation](design/simulated-sources-and-restores.md)
- [An independent test of the input rules](design/input-rules-test.md)
- [An independent test of upgrades, restarts and the tools](design/upgrade-and-tools-test.md)
- [A gateway reaches the leader through a follower](design/leader-relay.md)
- [Six voters for three zones](design/six-voters.md)
- [Three sites](design/sites.md)
- [Self-repair](design/self-repair.md)
- [Creating a cluster on Kubernetes](design/kubernetes.md)
- [When a query stops waiting for a partition](design/stopped-partitions.md)
- [Independent check of cluster version 4](design/independent-check-of-version-4.md)
- [Independent check of hub aggregates and resource budgets](design/independent-check-of-aggregates-and-budgets.md)
- [Independent check of checkout requests, close records and column batches](design/independent-check-of-checkouts.md)
- [Independent check of release 0.3.0](design/independent-check-of-0.3.0.md)
- [Check of the gateways under overload and faults](design/gateway-limits-check.md)
- [Scale 5, Kafka, import and suppression at cluster version 4](design/runs-cluster-version-4.md)
- [Four failures in the first full run of cluster version 4](design/ci-failures-of-version-4.md)
- [Figures up to version 0.3.0](design/figures-up-to-0.3.0.md)
- [Hubs, long reads and stored aggregates at their limits](design/hub-limits-test.md)
- [Narrowed promises and contradictions of the manual](design/promises-and-contradictions.md)
- [Tests that could not fail, and the disk space of CI](design/stricter-tests.md)
- [A check of the fixes of sequencers and storage nodes](design/core-fixes-check.md)
- [A check of the operator's tools before 0.3.1](design/check-of-the-tools-0.3.1.md)
- [A check of the upgrade steps of 0.3.1](design/check-of-the-upgrade-steps-0.3.1.md)
- [Checks of the last fixes before 0.3.1](design/checks-of-the-last-fixes-0.3.1.md)
- [The figures of 0.3.1 beside those of 0.3.0](design/figures-0.3.1.md)
- [Recorded histories on separate machines](design/history-on-separate-machines.md)
- [A check of the core before 0.3.1](design/check-of-the-core-0.3.1.md)
- [A check of the clients and connectors before 0.3.1](design/check-of-the-connectors-0.3.1.md)
- [A check of compressed fetches, source priorities and upgraded imports](design/connector-check.md)
- [A check of the fixes of aggregates, clocks and sessions](design/aggregates-and-clocks-check.md)
- [A check of the fixes of checkouts, queries and gateways](design/check-of-checkouts-and-queries.md)
- [Checking the recovery from outages](design/recovery-check.md)

## Bugs

One entry for each bug: who found it, its cause, the fix and its test. The README lists the
[open ones](../README.md#known-issues).

- [LOSS-1: one host's disk held two sequencers](bugs/LOSS-1-quorum-of-failure-domains.md)
- [LOSS-2: a starting gateway acknowledged events during a restore](bugs/LOSS-2-events-during-restore.md)
- [LOSS-3: a schema applied during a restore swapped the restored properties](bugs/LOSS-3-schema-during-restore.md)
- [LOSS-4: survivors of a re-created cluster joined the new one](bugs/LOSS-4-log-id.md)
- [LOSS-5: a replaced host gave a minority a quorum](bugs/LOSS-5-superseded-sequencer.md)
- [LOSS-6: a stopped sequencer kept voting for its wrong time](bugs/LOSS-6-stopped-sequencer-clock.md)
- [LOSS-7: wrong clocks expired edges for good](bugs/LOSS-7-large-clock-steps.md)
- [LOSS-8: a move back to a former host deleted the only replica](bugs/LOSS-8-move-back.md)
- [LOSS-9: a corrupt `topology` file deleted the only checkpoint](bugs/LOSS-9-corrupt-topology.md)
- [LOSS-10: two backups into one directory left a corrupt one](bugs/LOSS-10-overlapping-backups.md)
- [LOSS-11: an old disk forked a group that grew from one member](bugs/LOSS-11-disk-from-before-growth.md)
- [LOSS-12: HTTP events moved a Kafka source's offset](bugs/LOSS-12-http-events-move-offset.md)
- [LOSS-13: a backup omitted most of a Kafka source's state](bugs/LOSS-13-source-state-in-backups.md)
- [LOSS-14: a truncation before a partition's first message went unnoticed](bugs/LOSS-14-anchor-before-start.md)
- [LOSS-15: changing `cleanup.policy` hid compacted messages](bugs/LOSS-15-gaps-need-proof.md)
- [LOSS-16: `"latest"` skipped messages after a `DELETE` or a restore](bugs/LOSS-16-latest-after-delete.md)
- [LOSS-17: a change of topic raced with the first saved offset](bugs/LOSS-17-topic-change-race.md)
- [LOSS-18: a missing field erased a stored property](bugs/LOSS-18-missing-mapping-field.md)
- [LOSS-19: a mapping skipped every message and looked healthy](bugs/LOSS-19-undecided-conditions.md)
- [LOSS-20: data after a gzip member was dropped](bugs/LOSS-20-data-after-gzip.md)
- [LOSS-21: a stray quote absorbed rows](bugs/LOSS-21-stray-quote-absorbs-rows.md)
- [LOSS-22: `import` took overwritten rows as loaded](bugs/LOSS-22-import-skips-overwritten-rows.md)
- [LOSS-23: `import` overwrote other data without `--force`](bugs/LOSS-23-import-overwrites-without-force.md)
- [LOSS-24: different events under old seqs were acknowledged and dropped](bugs/LOSS-24-different-events-under-old-seq.md)
- [LOSS-25: two producers reported success for events that were not saved](bugs/LOSS-25-early-success-of-producers.md)
- [LOSS-26: a flipped bit in a sole sequencer's last frame dropped an accepted event](bugs/LOSS-26-corrupt-last-frame.md)
- [LOSS-27: diverged replicas kept answering, or outvoted the intact one](bugs/LOSS-27-divergence-without-majority.md)
- [LOSS-28: fresh results lacked an event that preceded its schema change](bugs/LOSS-28-quarantine-before-schema-change.md)
- [LOSS-29: two old sequencer disks, or the override, replaced acknowledged epochs](bugs/LOSS-29-storage-ahead-of-log.md)
- [LOSS-30: tombstones and truncations were skipped silently](bugs/LOSS-30-silent-skips.md)
- [LOSS-31: a full disk could cost a checkpoint, and a power loss a new directory](bugs/LOSS-31-unsynced-topology-and-directory.md)
- [LOSS-32: an abandoned source command ran later](bugs/LOSS-32-late-source-commands.md)
- [LOSS-33: an extended file overwrote a later import's edges](bugs/LOSS-33-extended-file-overwrites-later-import.md)
- [LOSS-34: above 1,000 streams, idle ones were invisible](bugs/LOSS-34-idle-streams-above-1000.md)
- [LOSS-35: a corrupt base offset made a source skip messages](bugs/LOSS-35-corrupt-base-offset.md)
- [LOSS-36: a network delay during a move back deleted the only replica](bugs/LOSS-36-delayed-move-back.md)
- [LOSS-37: cutting off the target of a move back deleted the only replica](bugs/LOSS-37-cut-off-move-back.md)
- [LOSS-38: one large source made a backup unrestorable](bugs/LOSS-38-large-source-in-backup.md)
- [LOSS-39: a zeroed last block of a sole sequencer's log dropped acknowledged events](bugs/LOSS-39-zeroed-last-block.md)
- [LOSS-40: empty nodes copied a surviving sequencer of 0.2.0](bugs/LOSS-40-survivor-of-old-release.md)
- [LOSS-41: with epoch time days ahead of the clocks, new TTL edges were acknowledged and never visible](bugs/LOSS-41-epoch-time-ahead.md)
- [LOSS-42: a sequencer with a corrected clock voted for its former step](bugs/LOSS-42-corrected-clock-vote.md)
- [LOSS-43: failed conversions and renamed nested fields still went unnoticed](bugs/LOSS-43-nested-fields-and-conversions.md)
- [LOSS-44: `--first-row-number` inside another file's ids overwrote its edges](bugs/LOSS-44-first-number-inside-another-file.md)
- [LOSS-45: a text alternative hid a comparison of text with a number](bugs/LOSS-45-text-alternative.md)
- [LOSS-46: R's quoted text `"NA"` was stored as null](bugs/LOSS-46-quoted-text-became-null.md)
- [LOSS-47: a doubled quote between two stray quotes hid the absorbed rows](bugs/LOSS-47-doubled-quote-hid-absorbed-rows.md)
- [LOSS-48: a data row equal to the title was skipped in concatenated files](bugs/LOSS-48-row-equal-to-a-title.md)
- [LOSS-49: a renamed field disabled one entry of a mapping silently](bugs/LOSS-49-undecided-entry.md)
- [LOSS-50: an upsert that followed a node delete was dropped](bugs/LOSS-50-later-upsert-is-dropped.md)
- [LOSS-51: a failed conversion in a list comprehension skipped messages silently](bugs/LOSS-51-failed-conversion-in-list-filter.md)
- [LOSS-52: a former replica counted as proof in a doubtful election](bugs/LOSS-52-former-replica-as-proof.md)
- [LOSS-53: a renamed field in a quantifier with two operands skipped messages silently](bugs/LOSS-53-renamed-field-beside-another-operand.md)
- [LOSS-54: an unrelated comparison disabled a mapping's type check](bugs/LOSS-54-unrelated-comparison-disables-check.md)
- [LOSS-55: a renamed field in a derived list skipped messages silently](bugs/LOSS-55-renamed-field-in-derived-list.md)
- [LOSS-56: a numbered import after a recovery overwrote edges](bugs/LOSS-56-row-numbers-after-recovery.md)
- [LOSS-57: a recovery counted a replica whose WAL it had discarded](bugs/LOSS-57-replica-without-its-wal.md)
- [LOSS-58: a recovery took the graph of an earlier cluster](bugs/LOSS-58-directory-of-an-earlier-cluster.md)
- [LOSS-59: a source that was created again after a recovery skipped the outage](bugs/LOSS-59-latest-after-recovery.md)
- [LOSS-60: after `backup recover --position`, different events under old seqs were dropped](bugs/LOSS-60-replay-below-a-given-position.md)
- [LOSS-61: a replayed node delete removed a later edge](bugs/LOSS-61-replayed-delete-passes-an-edge.md)
- [LOSS-62: a replayed upsert re-created an expired edge without its other properties](bugs/LOSS-62-replay-after-expiry.md)
- [LOSS-63: a CASE with a computed default erased a stored value](bugs/LOSS-63-case-with-a-computed-default.md)
- [LOSS-64: a field that one list element lacked erased a stored value](bugs/LOSS-64-missing-field-in-one-element.md)
- [LOSS-65: quarantined messages were replayed against their timestamps](bugs/LOSS-65-replay-against-timestamps.md)
- [LOSS-66: `backup recover` does not refuse one old and one lagging replica of three](bugs/LOSS-66-recovery-from-old-and-lagging-replicas.md)
- [LOSS-67: a numbered import overwrote edges that 0.2.0 had loaded from an `id` column](bugs/LOSS-67-row-numbers-after-upgrade.md)
- [LOSS-68: a replay omitted a quarantined upsert for an upsert that the source had dropped](bugs/LOSS-68-replay-after-a-dropped-upsert.md)
- [LOSS-69: a numbered import of two edge types overwrote edges that 0.2.0 had loaded from an `id` column](bugs/LOSS-69-two-types-after-upgrade.md)
- [LOSS-70: the suggested `--first-row-number` for an extended file overwrote edges that 0.2.0 had loaded from an `id` column](bugs/LOSS-70-extended-file-after-upgrade.md)
- [LOSS-71: the number that `import` suggested for new edges overwrote edges that 0.2.0 had loaded from an `id` column](bugs/LOSS-71-suggested-number-after-upgrade.md)
- [LOSS-72: correcting the second file of a numbered import by 0.2.0 overwrote the first file's edges](bugs/LOSS-72-second-file-after-upgrade.md)
- [LOSS-73: the advice for extended files of 0.2.0 overwrote the next import's edges](bugs/LOSS-73-advice-for-extended-files.md)
- [LOSS-74: after a correction, the next numbered import overwrote edges of 0.1.0](bugs/LOSS-74-numbers-after-a-correction.md)
- [LOSS-75: the number suggested for a replacement reached unrecorded ids](bugs/LOSS-75-suggested-number-below-a-file.md)
- [LOSS-76: the advice for two corrected files of 0.2.0 overwrote the file between them](bugs/LOSS-76-advice-for-several-files.md)
- [LOSS-77: beside a live stream, `import` checked no edge ids](bugs/LOSS-77-force-beside-a-live-stream.md)
- [LOSS-78: an unrelated missing field hid an explicit null](bugs/LOSS-78-selected-explicit-null.md)
- [LOSS-79: a changed edge counted as proof of a file's numbers](bugs/LOSS-79-offset-of-a-changed-edge.md)
- [LOSS-80: an extended file of 0.1.0 overwrites the next file's edges](bugs/LOSS-80-extended-file-of-0-1-0.md)
- [LOSS-81: a moved last row proved a wrong offset](bugs/LOSS-81-offset-proved-by-the-last-row.md)
- [LOSS-82: a map projection of a missing object removed a property](bugs/LOSS-82-map-projection-of-a-missing-object.md)
- [LOSS-83: in a `coalesce`, a missing parent in an unselected member hides an explicit null](bugs/LOSS-83-missing-parent-in-an-unselected-member.md)
- [LOSS-85: a backup through a restarted gateway lacked the state of its sources](bugs/LOSS-85-version-of-a-restarted-gateway.md)
- [LOSS-86: a late copy of a schema change dropped later data](bugs/LOSS-86-late-schema-command.md)
- [LOSS-87: the campaign guard counted close records as epochs](bugs/LOSS-87-close-records-in-the-campaign-guard.md)
- [LOSS-88: a restarted member led with a trusted vote before it had heard the replicas](bugs/LOSS-88-trusted-vote-for-a-new-candidate.md)
- [LOSS-89: `backup recover --position` skipped events that the files lack](bugs/LOSS-89-stated-position-skips-events.md)
- [LOSS-90: `import` skipped Snowflake's `__NULL__/` directory](bugs/LOSS-90-null-partition-directory.md)
- [LOSS-91: a Parquet timestamp in a key was cut to milliseconds](bugs/LOSS-91-truncated-key.md)
- [LOSS-92: a named pandas index was dropped](bugs/LOSS-92-pandas-range-index.md)
- [LOSS-93: a valid Avro schema made all its messages invalid](bugs/LOSS-93-avro-default-halts-source.md)
- [LOSS-94: a start time passes messages that compaction has removed](bugs/LOSS-94-start-time-passes-compacted-offsets.md)
- [LOSS-95: keys of the Avro schema "bytes" were invalid or cut](bugs/LOSS-95-avro-bytes-key.md)
- [LOSS-96: `import --from` cleared a stored `ttl` value](bugs/LOSS-96-export-clears-ttl.md)
- [LOSS-97: the `backup` of 0.2.1 omitted the query sets of a newer cluster](bugs/LOSS-97-older-backup-omits-query-sets.md)
- [LOSS-97: a bulk load's run counted as durable after a failed sync](bugs/LOSS-97-run-after-failed-sync.md)
- [LOSS-98: an expired tombstone is passed silently](bugs/LOSS-98-expired-tombstone.md)
- [LOSS-99: a running source reads on in a replaced log](bugs/LOSS-99-replaced-log-with-same-leader-epoch.md)
- [LOSS-101: a topic's timestamps were cut to milliseconds before they became ids](bugs/LOSS-101-topic-timestamp-ids.md)
- [LOSS-110: Debezium's placeholder in a flattened record overwrote a stored value](bugs/LOSS-110-placeholder-in-flattened-record.md)
- [LOSS-111: a start at explicit offsets passed an expired tombstone](bugs/LOSS-111-expired-tombstone-after-start-offsets.md)
- [LOSS-324: a source of 0.3.0 without a saved position passed an expired tombstone](bugs/LOSS-324-undated-start-of-the-last-release.md)
- [LOSS-400: a brief read outage during a start discards every replica](bugs/LOSS-400-brief-read-outage-discards-all-replicas.md)
- [LOSS-460: a new summed file was skipped if its events equalled an earlier import's](bugs/LOSS-460-equal-rows-of-two-days.md)
- [LOSS-464: raising delete.retention.ms let a source pass expired tombstones](bugs/LOSS-464-raised-tombstone-retention.md)
- [LOSS-471: replacement storage nodes deleted their WALs in a read outage](bugs/LOSS-471-unreadable-topology.md)
- [LOSS-472: an outdated replica counted as a source for a repair](bugs/LOSS-472-outdated-repair-source.md)
- [LOSS-473: two sequencers that started in a read outage lost acknowledged commands](bugs/LOSS-473-unreadable-logs-elect-an-old-one.md)
- [LOSS-475: `backup recover` omitted the query sets when reads failed](bugs/LOSS-475-recovery-skips-an-unreadable-log.md)
- [LOSS-542: no upgrade step named the messages that WRONG-92's fix makes invalid](bugs/LOSS-542-missing-upgrade-step.md)
- [WRONG-1: a deposed Kafka leader made stale data look fresh](bugs/WRONG-1-deposed-kafka-leader.md)
- [WRONG-2: a gateway whose clocks stood still served old data as fresh](bugs/WRONG-2-frozen-gateway.md)
- [WRONG-3: deleted nodes returned after a halt or an added partition](bugs/WRONG-3-node-deletes-after-halt.md)
- [WRONG-4: `WITH DISTINCT *` without variables made a row from no rows](bugs/WRONG-4-distinct-without-variables.md)
- [WRONG-5: `ORDER BY` applied an expression twice if its alias shadowed its variable](bugs/WRONG-5-shadowed-sort-key.md)
- [WRONG-6: A storage node evaluated `epochgraph.age_ms()` as 0](bugs/WRONG-6-age-on-storage-node.md)
- [WRONG-7: Seven kinds of typing error matched nothing](bugs/WRONG-7-typing-errors.md)
- [WRONG-8: `""` was an id, and `--null` ignored quoted cells](bugs/WRONG-8-quoted-empty-ids-and-nulls.md)
- [WRONG-9: `--number-rows` stored every edge twice](bugs/WRONG-9-numbered-rows-stored-twice.md)
- [WRONG-10: a Bolt session's epoch decreased after an uncommitted transaction](bugs/WRONG-10-bolt-session-after-rollback.md)
- [WRONG-11: an HTTP client's epoch decreased on a new connection](bugs/WRONG-11-epoch-after-reconnect.md)
- [WRONG-12: a query missed a write that the same gateway had acknowledged](bugs/WRONG-12-worker-misses-acknowledged-write.md)
- [WRONG-13: corrected `brokers` kept the old watermark](bugs/WRONG-13-watermark-after-broker-change.md)
- [WRONG-14: a topic of almost only invalid messages counted as fresh](bugs/WRONG-14-invalid-counts.md)
- [WRONG-15: skewed timestamps reorder a node delete](bugs/WRONG-15-order-across-partitions.md)
- [WRONG-16: file structure became data, and ids changed between files](bugs/WRONG-16-file-structure-becomes-data.md)
- [WRONG-17: release 0.1.0 started on a newer WAL](bugs/WRONG-17-directory-version.md)
- [WRONG-18: local commands acted on another cluster with the same ports](bugs/WRONG-18-local-cluster-ports.md)
- [WRONG-19: the console and its exports stated wrong facts](bugs/WRONG-19-console-states-wrong-facts.md)
- [WRONG-20: `query` and `shell` ignored parts of their input](bugs/WRONG-20-command-line-ignores-input.md)
- [WRONG-20: a repeated `restore` reported a graph that the cluster no longer had](bugs/WRONG-20-repeated-restore.md)
- [WRONG-21: a mapping's `datetime()` of a map was the message's time](bugs/WRONG-21-mapping-datetime-of-map.md)
- [WRONG-21: Truncation selected the second midnight, and an override changed other fields](bugs/WRONG-21-temporal-truncation-and-overrides.md)
- [WRONG-22: Calls of `rand()` were not independent](bugs/WRONG-22-dependent-rand-calls.md)
- [WRONG-23: Results that depended on the order of replies, and undocumented differences](bugs/WRONG-23-equal-values-and-accepted-differences.md)
- [WRONG-23: One query mixed the time zone rules of several nodes](bugs/WRONG-23-time-zone-rules.md)
- [WRONG-24: A whole float that is no parameter counted as an integer](bugs/WRONG-24-whole-floats.md)
- [WRONG-25: `round(-0.0)` was negative](bugs/WRONG-25-round-negative-zero.md)
- [WRONG-26: The duration between two times of day had days](bugs/WRONG-26-duration-between-times.md)
- [WRONG-27: the recovery from a halt moved an unread partition back to offset 0](bugs/WRONG-27-forgotten-start-offset.md)
- [WRONG-28: frequent epochs took epoch time ahead of correct clocks](bugs/WRONG-28-epochs-outrun-clocks.md)
- [WRONG-29: corrected `brokers` ignored `"latest"`](bugs/WRONG-29-latest-on-corrected-brokers.md)
- [WRONG-30: a literal zone in `--timestamp-format` was ignored](bugs/WRONG-30-literal-zone-in-format.md)
- [WRONG-31: `:param card => 'c-9'` set the wrong text](bugs/WRONG-31-arrow-parameter.md)
- [WRONG-32: a late confirmation duplicated numbered edges](bugs/WRONG-32-late-confirmation.md)
- [WRONG-33: Six variants of WRONG-7 still matched nothing](bugs/WRONG-33-further-typing-errors.md)
- [WRONG-34: after a reboot with clocks behind the log, a late time was answered as right](bugs/WRONG-34-clocks-behind-the-log.md)
- [WRONG-35: a mapping ignored an explicit null (never released)](bugs/WRONG-35-explicit-null-ignored.md)
- [WRONG-36: a renamed export with one more column was stored twice](bugs/WRONG-36-added-column-duplicates-edges.md)
- [WRONG-37: a mapping ignored an explicit null in CASE and coalesce (never released)](bugs/WRONG-37-explicit-null-in-case-and-coalesce.md)
- [WRONG-38: one verified clock made a late time count as right for 32 s](bugs/WRONG-38-one-verified-clock.md)
- [WRONG-39: the overlap of two numbered exports was stored twice](bugs/WRONG-39-overlapping-export-was-stored-twice.md)
- [WRONG-40: literal zones such as `utc` and `_UTC` lost to `--timezone`](bugs/WRONG-40-literal-zone-spellings.md)
- [WRONG-41: a restore that 0.1.0 left incomplete was served after the upgrade](bugs/WRONG-41-interrupted-restore-of-0.1.0.md)
- [WRONG-42: an abandoned `nodes` command ran later](bugs/WRONG-42-late-membership-command.md)
- [WRONG-43: a minority of slow clocks set the time of a new cluster](bugs/WRONG-43-slow-clocks-at-creation.md)
- [WRONG-44: five typing errors matched nothing if `WHERE` gave the label](bugs/WRONG-44-labels-in-where.md)
- [WRONG-45: with one sequencer down, a paused leader's clock counted twice](bugs/WRONG-45-frozen-leader-votes-twice.md)
- [WRONG-46: overlapping numbered files of one command, or with an added column, were stored twice](bugs/WRONG-46-overlaps-within-a-command.md)
- [WRONG-47: fields, unwound ids and alternatives still matched nothing before a later label](bugs/WRONG-47-late-label-variants.md)
- [WRONG-48: unknown spellings of a literal zone were ignored](bugs/WRONG-48-unknown-literal-zones.md)
- [WRONG-49: the replay of a quarantined message overwrote later writes of other streams (never released)](bugs/WRONG-49-replay-overwrites-other-streams.md)
- [WRONG-50: a node delete passed an invalid upsert behind an open transaction (never released)](bugs/WRONG-50-invalid-message-behind-transaction.md)
- [WRONG-51: a field of an unwound parameter still matched nothing before a later label](bugs/WRONG-51-unwound-fields.md)
- [WRONG-52: with the role `ingest`, an excerpt of two files was stored twice](bugs/WRONG-52-excerpt-of-two-files.md)
- [WRONG-53: the console's old values of a new match were not those of the baseline epoch](bugs/WRONG-53-baseline-of-new-matches.md)
- [WRONG-54: a replay overwrote HTTP events of the stream `NAME/replayed-quarantine` (never released)](bugs/WRONG-54-http-events-in-the-replay-stream.md)
- [WRONG-55: a literal date behind a colon was read as an offset](bugs/WRONG-55-literal-date-as-offset.md)
- [WRONG-56: a second timestamp column hid an overlap or an excerpt](bugs/WRONG-56-second-timestamp.md)
- [WRONG-57: while most sequencer disks stalled, an old epoch had age 0](bugs/WRONG-57-stalled-log-is-fresh.md)
- [WRONG-58: the replay of a quarantined delete applied skipped messages (never released)](bugs/WRONG-58-replay-of-skipped-messages.md)
- [WRONG-59: a replayed node delete ignored timestamps (never released)](bugs/WRONG-59-replayed-delete-across-partitions.md)
- [WRONG-60: `<>` with an impossible type is not checked after a label test](bugs/WRONG-60-inequality-after-label-test.md)
- [WRONG-61: files of other days decided whether a file is an excerpt](bugs/WRONG-61-files-of-other-periods.md)
- [WRONG-62: `=~` was wrong for an alternative of one letter in both cases](bugs/WRONG-62-alternative-of-one-letter.md)
- [WRONG-63: after `backup recover`, a repeated numbered import stored its edges twice](bugs/WRONG-63-import-after-recovery.md)
- [WRONG-64: a replayed upsert re-created a deleted node](bugs/WRONG-64-replay-after-a-delete.md)
- [WRONG-65: a step limit or an error in a guard disabled the typing check](bugs/WRONG-65-failed-guard-disables-check.md)
- [WRONG-66: `any()` in one `UNION` branch disabled the typing check of another](bugs/WRONG-66-quantifier-in-another-branch.md)
- [WRONG-67: the suggested `--first-row-number` stored files twice if their numbers were not adjacent](bugs/WRONG-67-files-with-a-gap.md)
- [WRONG-68: a correction was misnumbered if 0.2.0 had numbered the file after one with an `id` column](bugs/WRONG-68-offset-after-an-id-column.md)
- [WRONG-69: files that resemble or overlap those of 0.1.0 or 0.2.0 were stored twice](bugs/WRONG-69-similar-files-of-earlier-releases.md)
- [WRONG-70: a start offset above an open transaction was forgotten](bugs/WRONG-70-start-offset-above-open-transaction.md)
- [WRONG-71: a common input of two `UNION` branches disabled a typing check](bugs/WRONG-71-common-input-of-another-branch.md)
- [WRONG-72: a temporal component and a nested comparison of an alias were not checked](bugs/WRONG-72-temporal-components-and-nested-aliases.md)
- [WRONG-73: a replacement stored shifted rows twice](bugs/WRONG-73-shifted-rows.md)
- [WRONG-74: the advice to omit the number duplicated a corrected file](bugs/WRONG-74-advice-to-omit-the-number.md)
- [WRONG-75: a shortened file left obsolete edges](bugs/WRONG-75-shortened-files.md)
- [WRONG-76: one expired edge disabled the recognition of a corrected file of 0.2.0](bugs/WRONG-76-expired-edges-of-an-unrecorded-file.md)
- [WRONG-77: an obsolete version of a file hid shifted rows](bugs/WRONG-77-shift-after-a-correction.md)
- [WRONG-78: a moved last row of a file of 0.2.0 was not checked](bugs/WRONG-78-moved-last-row-of-0-2-0.md)
- [WRONG-79: a lagging epoch time shortened a suppression](bugs/WRONG-79-suppression-in-an-unconfirmed-backup.md)
- [WRONG-81: a replaced restore changed the schema of the restored cluster](bugs/WRONG-81-schema-of-a-replaced-restore.md)
- [WRONG-82: partial aggregates kept the edges of a deleted neighbour](bugs/WRONG-82-joined-segments.md)
- [WRONG-83: an import mixed two versions of a replaced file](bugs/WRONG-83-replaced-import-file.md)
- [WRONG-84: a late copy of `query-set put` replaced a newer set](bugs/WRONG-84-late-query-set-command.md)
- [WRONG-85: when an outage ended, the epoch from before it had the age 0](bugs/WRONG-85-old-epoch-fresh-after-an-outage.md)
- [WRONG-86: a reconnecting client read an older epoch on a relayed gateway](bugs/WRONG-86-close-records-behind-a-relay.md)
- [WRONG-87: stored aggregates of whole edges ignored schema changes](bugs/WRONG-87-tiles-of-whole-elements.md)
- [WRONG-88: a `CALL` without rows yielded a row of nulls](bugs/WRONG-88-null-list-in-a-call.md)
- [WRONG-89: after a power cut, a longer `ttl` brought expired edges back, and `export` wrote them](bugs/WRONG-89-hidden-edges-return.md)
- [WRONG-90: with one slow clock, queries read 65 s in the past after an outage](bugs/WRONG-90-slow-clock-hides-an-outage.md)
- [WRONG-91: a dead sequencer's vote held epoch time 40 s back](bugs/WRONG-91-late-vote-of-a-dead-sequencer.md)
- [WRONG-92: Debezium's placeholders of arrays and maps overwrote stored values](bugs/WRONG-92-debezium-placeholders.md)
- [WRONG-93: a nested Protobuf message was decoded as its sibling](bugs/WRONG-93-protobuf-message-index.md)
- [WRONG-94: Protobuf fields of unregistered types decoded as absent](bugs/WRONG-94-unregistered-protobuf-types.md)
- [WRONG-95: three rare decodings were wrong](bugs/WRONG-95-rare-decodings.md)
- [WRONG-96: a decimal id from Parquet kept its scale](bugs/WRONG-96-decimal-id-in-parquet.md)
- [WRONG-96: a topic's decimals were rounded before their use was known](bugs/WRONG-96-rounded-topic-decimals.md)
- [WRONG-97: `--id-from` stored every edge twice](bugs/WRONG-97-key-depends-on-schema.md)
- [WRONG-98: an unchanged file was added to a `sum` again](bugs/WRONG-98-unchanged-file-adds-again.md)
- [WRONG-99: deleted and uncommitted rows of tables were imported](bugs/WRONG-99-table-directories.md)
- [WRONG-100: Spark's instants were shifted, and its legacy calendar was ignored](bugs/WRONG-100-spark-times.md)
- [WRONG-101: an empty partition value became null](bugs/WRONG-101-empty-partition-value.md)
- [WRONG-102: an intact CSV export was read with backslash escapes](bugs/WRONG-102-export-dialect.md)
- [WRONG-103: a damaged export was imported](bugs/WRONG-103-export-checksums.md)
- [WRONG-104: a repeated `restore` reported data that a schema change had deleted](bugs/WRONG-104-repeated-restore-after-drop.md)
- [WRONG-105: a restored cluster ignored an upsert that the original applied](bugs/WRONG-105-restore-invents-a-version.md)
- [WRONG-106: a schema change or a restore silently disabled a stored query](bugs/WRONG-106-disabled-stored-query.md)
- [WRONG-107: a late copy of `import --abort` discarded the next load](bugs/WRONG-107-late-load-abort.md)
- [WRONG-108: a source's `lag_ms` ignores accepted but unsaved messages](bugs/WRONG-108-source-lag-ignores-unsaved.md)
- [WRONG-109: the retry of a checkout on an erased card reported no suppression](bugs/WRONG-109-suppressed-count-of-a-retry.md)
- [WRONG-110: `backup recover` forgot the epochs that an earlier restore had lost](bugs/WRONG-110-recovery-forgets-epoch-gaps.md)
- [WRONG-111: a repeated `import` called rows loaded that a suppression had discarded](bugs/WRONG-111-import-after-a-suppression.md)
- [WRONG-112: Debezium's placeholder was dropped from other topics](bugs/WRONG-112-placeholder-in-plain-topic.md)
- [WRONG-113: `--new-rows` also chose exact ids](bugs/WRONG-113-two-meanings-of-new-rows.md)
- [WRONG-114: one decimal id was two nodes in Parquet and CSV](bugs/WRONG-114-decimal-id-in-two-formats.md)
- [WRONG-115: a summed file without a record added again](bugs/WRONG-115-sum-without-a-record.md)
- [WRONG-116: a key column's recorded type was lost](bugs/WRONG-116-lost-key-type.md)
- [WRONG-117: the copy of an export added a file to a sum again](bugs/WRONG-117-sum-in-a-copy.md)
- [WRONG-118: a bulk `import --from` gave an unset `ttl` property a version](bugs/WRONG-118-ttl-version-in-a-bulk-import.md)
- [WRONG-119: edges of 0.3.0 double if a key column becomes a property before its type is recorded](bugs/WRONG-119-key-type-of-the-last-release.md)
- [WRONG-130: a nested Protobuf message of the Python serializer was decoded as its sibling](bugs/WRONG-130-protobuf-indexes-of-python.md)
- [WRONG-131: a whole decimal from 2^53 on got integer arithmetic](bugs/WRONG-131-large-decimal-arithmetic.md)
- [WRONG-132: the length of Avro's root "bytes" became part of the value](bugs/WRONG-132-avro-bytes-with-a-length.md)
- [WRONG-140: the guard of stored queries missed reads whose label it could not infer](bugs/WRONG-140-stored-query-loses-a-property.md)
- [WRONG-150: a new leader forgot a gap of over 6.5 hours beside one slow clock and one stopped sequencer](bugs/WRONG-150-new-leader-forgets-a-long-gap.md)
- [WRONG-151: a Bolt session's epoch decreases between gateways whose link is cut](bugs/WRONG-151-cut-link-between-gateways.md)
- [WRONG-160: the refusal of ambiguous ids named no label](bugs/WRONG-160-refusal-names-no-label.md)
- [WRONG-161: a command of 0.3.0 duplicated its nodes after `--exact-ids`](bugs/WRONG-161-exact-ids-override-a-run.md)
- [WRONG-162: a Parquet decimal missed the id of a stream or another shard](bugs/WRONG-162-unseen-decimal-ids.md)
- [WRONG-163: a summed file of 0.3.0 added again after a compressed repeat](bugs/WRONG-163-sum-after-a-compressed-repeat.md)
- [WRONG-261: a second delete after an upgrade shortened a suppression](bugs/WRONG-261-second-delete-after-an-upgrade.md)
- [WRONG-271: a key column of nulls became text after the upgrade](bugs/WRONG-271-key-column-of-nulls.md)
- [WRONG-325: the copy of an export stored edges of 0.3.0 twice after a key property was dropped](bugs/WRONG-325-dropped-key-property-in-a-copy.md)
- [WRONG-360: a Bolt session's epoch decreased one second after a partition's replicas stopped](bugs/WRONG-360-rollback-just-after-replicas-stop.md)
- [WRONG-432: the advice for a key column of nulls retyped another column](bugs/WRONG-432-advice-for-one-key-column.md)
- [WRONG-453: a gateway closed a connection at an unclosed epoch, and its client read an older one](bugs/WRONG-453-reconnection-lowers-the-epoch.md)
- [WRONG-461: one command added a summed file twice](bugs/WRONG-461-summed-file-twice-in-one-command.md)
- [WRONG-462: a property that `--column` names changed the ids of `--id-from`](bugs/WRONG-462-renamed-key-column.md)
- [WRONG-465: a source applied messages of aborted transactions](bugs/WRONG-465-aborted-messages.md)
- [WRONG-515: a summed file added again after an import through a symbolic link](bugs/WRONG-515-summed-file-through-a-link.md)
- [WRONG-516: a file from before its property's rule `sum` added again](bugs/WRONG-516-file-from-before-the-sum-rule.md)
- [WRONG-540: an upgrade step's remedy changed a source's other ids](bugs/WRONG-540-remedy-changes-other-ids.md)
- [WRONG-541: 0.3.0 restored a backup of cluster version 5, and misread it](bugs/WRONG-541-release-misreads-a-backup.md)
- [WRONG-560, WRONG-562: a recorded key order changed the ids of another feed](bugs/WRONG-560-key-order-of-another-feed.md)
- [WRONG-561: concurrent attempts of one summed import both added](bugs/WRONG-561-concurrent-summed-attempts.md)
- [WRONG-563: one old row made a key column text](bugs/WRONG-563-key-column-with-two-types.md)
- [WRONG-580: the repeat of an older command of 0.3.0 changed the ids of a newer one](bugs/WRONG-580-older-command-repeated-first.md)
- [WRONG-620: WRONG-580 remained for Parquet files with a value that 0.3.0 read differently](bugs/WRONG-620-older-parquet-command-repeated-first.md)
- [WRONG-621: 0.3.0 still restored some backups of cluster version 5](bugs/WRONG-621-sharded-backup-has-no-version.md)
- [CRASH-1: node deletes aborted every server, and again at each restart](bugs/CRASH-1-node-deletes-exhaust-memory.md)
- [CRASH-2: deleting a hub while memory was short aborted all replicas](bugs/CRASH-2-hub-delete-exhausts-memory.md)
- [CRASH-3: a schema change that added indexes aborted every server](bugs/CRASH-3-new-index-exhausts-memory.md)
- [CRASH-4: upserts of an edge type with many properties aborted every server](bugs/CRASH-4-wide-edges-exhaust-memory.md)
- [CRASH-5: a hub split aborted its node, also at restart](bugs/CRASH-5-hub-split-exhausts-memory.md)
- [CRASH-6: deletes left no room for a checkpoint or a snapshot](bugs/CRASH-6-deletes-fill-disk.md)
- [CRASH-7: One query with regular expressions stopped ingestion and all queries](bugs/CRASH-7-regular-expressions-block-event-loops.md)
- [CRASH-8: One distinct count on a hub stalled all replicas of its partition](bugs/CRASH-8-distinct-count-stalls-partition.md)
- [CRASH-9: One read query aborted every replica of a partition](bugs/CRASH-9-one-query-aborts-all-replicas.md)
- [CRASH-10: a compressed backfill exhausted a gateway's memory](bugs/CRASH-10-compressed-backfill.md)
- [CRASH-11: after a backfill or a large query, the throttle never started](bugs/CRASH-11-free-heap-disables-throttle.md)
- [CRASH-12: a server could not restart under the limit that it ran under](bugs/CRASH-12-restart-exceeds-limit.md)
- [CRASH-13: a rebuild after a replaced disk aborted or filled the disk](bugs/CRASH-13-rebuild-exhausts-memory-or-disk.md)
- [CRASH-14: an empty sequencer never rejoined over a slow link](bugs/CRASH-14-snapshot-lease.md)
- [CRASH-15: throttled requests waited in the memory that was short](bugs/CRASH-15-throttled-requests.md)
- [CRASH-16: Sorts, replies, subqueries, parameters and plans each exhausted a server's memory](bugs/CRASH-16-queries-exhaust-memory.md)
- [CRASH-17: idle connections kept their reply buffers](bugs/CRASH-17-idle-reply-buffers.md)
- [CRASH-18: An exception or a failed check in one query's state ended the server](bugs/CRASH-18-exception-ends-gateway.md)
- [CRASH-19: a source halted on an intact log](bugs/CRASH-19-halts-on-intact-logs.md)
- [CRASH-20: a source never passed a slow link, an aborted transaction or a large message](bugs/CRASH-20-sources-without-progress.md)
- [CRASH-21: thousands of empty indexes blocked an idle cluster](bugs/CRASH-21-empty-indexes-block-servers.md)
- [CRASH-21: Planning on a large schema and comparing long lists blocked other clients](bugs/CRASH-21-planning-and-comparisons-block-event-loops.md)
- [CRASH-22: Cheap queries starved in five ways](bugs/CRASH-22-cheap-queries-starve.md)
- [CRASH-23: Bolt drivers did not fail over](bugs/CRASH-23-driver-failover.md)
- [CRASH-24: a leader that received slowly never handed over](bugs/CRASH-24-slow-inbound-link.md)
- [CRASH-25: a restarted gateway could not catch up with many large catalogs](bugs/CRASH-25-feed-update-bytes.md)
- [CRASH-26: adding a node failed while closing was stalled](bugs/CRASH-26-membership-while-stalled.md)
- [CRASH-27: one replica that was short of memory stopped all upserts](bugs/CRASH-27-one-replica-short-of-memory.md)
- [CRASH-27: one sequencer down and another restarted stopped all writes](bugs/CRASH-27-sequencer-restart-record.md)
- [CRASH-28: the console froze or failed](bugs/CRASH-28-console-freezes.md)
- [CRASH-29: a request inside a paused gateway holds up its stream](bugs/CRASH-29-request-in-paused-gateway.md)
- [CRASH-30: one stalled partition stopped a whole source](bugs/CRASH-30-stalled-partition.md)
- [CRASH-31: new streams fail once `max_stream_count` is reached (open)](bugs/CRASH-31-stream-limit.md)
- [CRASH-32: limits per worker, slow restarts and legal queries that do not fit (open)](bugs/CRASH-32-large-work.md)
- [CRASH-33: early requests locked out their predecessor](bugs/CRASH-33-early-requests.md)
- [CRASH-34: sources took all file descriptors](bugs/CRASH-34-source-descriptors.md)
- [CRASH-35: Large values in sub-requests aborted a gateway](bugs/CRASH-35-large-sub-requests.md)
- [CRASH-36: a restart sometimes deadlocked inside jemalloc](bugs/CRASH-36-start-deadlocks-in-jemalloc.md)
- [CRASH-37: String functions in the bound of an edge scan blocked all replicas](bugs/CRASH-37-string-functions-in-scan-bounds.md)
- [CRASH-38: Matches of timed-out queries occupied all of a gateway's query workers](bugs/CRASH-38-long-matches-occupy-workers.md)
- [CRASH-39: large transactions halted a source as compacted (never released)](bugs/CRASH-39-marker-after-restart.md)
- [CRASH-40: a routing table named only dead routers](bugs/CRASH-40-dead-routers.md)
- [CRASH-41: one request aborted a node that alone was short of memory](bugs/CRASH-41-minority-node-aborts.md)
- [CRASH-42: without a leader, the last gateway routed drivers only to dead ones](bugs/CRASH-42-last-gateway-routing.md)
- [CRASH-43: small indexes stopped all writes on an almost empty disk](bugs/CRASH-43-empty-index-capacity.md)
- [CRASH-44: with one sequencer down, a second restart of another stopped all writes](bugs/CRASH-44-second-restart.md)
- [CRASH-45: `cluster start` failed on a busy host with "no gateway is running"](bugs/CRASH-45-start-misses-its-gateways.md)
- [CRASH-46: one empty sequencer disk aborted the leader under a memory limit](bugs/CRASH-46-snapshot-held-whole.md)
- [CRASH-47: `trust-sequencer`, run by root, left a file that the service could not read](bugs/CRASH-47-override-by-root.md)
- [CRASH-48: waiting requests and receive buffers ended sequencers](bugs/CRASH-48-held-batches-abort-leader.md)
- [CRASH-49: a source stopped at a batch that exceeded the remaining memory](bugs/CRASH-49-source-batch-cost.md)
- [CRASH-50: schema changes ended all storage nodes](bugs/CRASH-50-retained-catalogs.md)
- [CRASH-51: a refused `trust-sequencer` left a lock file of root](bugs/CRASH-51-refused-override-left-a-lock.md)
- [CRASH-52: a leader that alone was short of memory ended](bugs/CRASH-52-leader-short-of-memory.md)
- [CRASH-53: the catalogs of replica moves stopped all writes](bugs/CRASH-53-catalogs-of-moves.md)
- [CRASH-54: an unresponsive first router stops the JavaScript driver](bugs/CRASH-54-unresponsive-first-router.md)
- [CRASH-55: after a reboot, an empty replica that a move had placed blocked the election](bugs/CRASH-55-empty-moved-replica.md)
- [CRASH-56: the source of a slow copy never applied an epoch again](bugs/CRASH-56-source-of-slow-copy.md)
- [CRASH-57: a leader that alone was short of memory stopped ingestion for good](bugs/CRASH-57-leader-without-successor.md)
- [CRASH-58: the unprocessed input of many connections ended a gateway](bugs/CRASH-58-client-input-without-budget.md)
- [CRASH-59: a drain that did not fit stopped all writes, also after its cancellation](bugs/CRASH-59-drain-that-does-not-fit.md)
- [CRASH-60: large requests ended the leader of five sequencers](bugs/CRASH-60-copies-for-followers.md)
- [CRASH-61: a copy never ended if its source was short of memory](bugs/CRASH-61-copy-stalls-on-a-source-without-memory.md)
- [CRASH-62: a sequencer without a vote raises the majority of the throttle](bugs/CRASH-62-member-without-a-vote.md)
- [CRASH-63: a failed allocation for one TLS connection ended the process](bugs/CRASH-63-failed-tls-allocation.md)
- [CRASH-64: each worker copied the gateway's streams and catalogs](bugs/CRASH-64-worker-copies-of-gateway-state.md)
- [CRASH-65: the hashes of streams ended a sequencer](bugs/CRASH-65-stream-hashes.md)
- [CRASH-66: one large schema ended the storage nodes with many replicas](bugs/CRASH-66-edge-properties-in-each-replica.md)
- [CRASH-67: stream positions filled a replica's disk for good](bugs/CRASH-67-uncharged-position-slices.md)
- [CRASH-68: a mapping's comparisons cost no steps, so one message blocked its source](bugs/CRASH-68-comparisons-without-steps.md)
- [CRASH-69: catalogs in history files were outside the memory bounds](bugs/CRASH-69-catalogs-in-history-files.md)
- [CRASH-70: a follower with very little memory ended instead of lagging](bugs/CRASH-70-small-follower.md)
- [CRASH-71: many edge types without properties ended a storage node](bugs/CRASH-71-edge-types-in-each-replica.md)
- [CRASH-72: thousands of empty indexes ended a storage node](bugs/CRASH-72-empty-indexes-in-each-replica.md)
- [CRASH-73: a fast load of an indexed property passed the disk throttle](bugs/CRASH-73-replicated-index-passes-disk-throttle.md)
- [CRASH-74: ingestion stalled once the snapshot exceeded `max_log_bytes`](bugs/CRASH-74-snapshot-exceeds-max-log-bytes.md)
- [CRASH-75: edge updates that widen whole blocks pass the throttle](bugs/CRASH-75-widened-edge-blocks.md)
- [CRASH-76: the checkpoints of storage nodes that share a file system do not fit together](bugs/CRASH-76-checkpoints-on-a-shared-disk.md)
- [CRASH-77: a promotion logged a page before it checked the page's cost](bugs/CRASH-77-page-logged-before-its-check.md)
- [CRASH-78: a new leader forgets the charges of the backlog](bugs/CRASH-78-new-leader-forgets-charges.md)
- [CRASH-79: a follower with a slow disk buffered too much of a snapshot](bugs/CRASH-79-snapshot-buffer.md)
- [CRASH-80: the totals of a long list widened without a charge](bugs/CRASH-80-uncharged-totals.md)
- [CRASH-81: repeated reads kept overloaded replicas busy](bugs/CRASH-81-repeated-reads.md)
- [CRASH-82: a node without replicas divided by zero](bugs/CRASH-82-round-without-replicas.md)
- [CRASH-83: queries time out while the partial aggregates of hubs are built (open)](bugs/CRASH-83-cold-partial-aggregates.md)
- [CRASH-84: after a power cut or a corrected clock step, every checkout got a final 400](bugs/CRASH-84-checkouts-refused-after-a-clock-gap.md)
- [CRASH-85: a source stays 5 s behind after a stall](bugs/CRASH-85-lag-persists-after-stall.md)
- [CRASH-86: a source never reads again after its broker's pause](bugs/CRASH-86-source-stops-after-fencing.md)
- [CRASH-87: one Protobuf message ended every gateway](bugs/CRASH-87-protobuf-schema-ends-gateways.md)
- [CRASH-88: the bulk load or restore of a hub aborted every replica](bugs/CRASH-88-bulk-load-of-a-hub.md)
- [CRASH-89: uncharged memory aborts servers during a bulk load or a restart](bugs/CRASH-89-uncharged-memory-of-bulk-loads.md)
- [CRASH-90: upserts stayed throttled after all nodes were deleted](bugs/CRASH-90-memory-of-an-emptied-graph.md)
- [CRASH-91: a gateway's freed heap becomes resident again](bugs/CRASH-91-freed-heap-becomes-resident.md)
- [CRASH-92: under overload, reads stayed stale for minutes after a pause of 10 s](bugs/CRASH-92-stale-after-a-pause.md)
- [CRASH-93: beside a live stream, a busy source never catches up](bugs/CRASH-93-catch-up-starves.md)
- [CRASH-94: a crash just after a restart stops writes while a sequencer is down](bugs/CRASH-94-crash-during-a-rejoin.md)
- [CRASH-95: one request with shared parameters throttles all other queries](bugs/CRASH-95-shared-parameters-throttle-a-gateway.md)
- [CRASH-96: planning a query exceeds `max_memory_bytes`](bugs/CRASH-96-planning-exceeds-the-memory-limit.md)
- [CRASH-97: silent DNS stalls ingestion while a zone is down](bugs/CRASH-97-name-resolution-blocks-ingestion.md)
- [CRASH-98: one unreadable block prevents every start](bugs/CRASH-98-unreadable-block-prevents-a-start.md)
- [CRASH-99: a follower's slow link limits all ingestion](bugs/CRASH-99-slow-follower-throttles-ingestion.md)
- [CRASH-100: no election ends while a needed voter's disk is slow](bugs/CRASH-100-slow-voter-prevents-an-election.md)
- [CRASH-101: a server with over 256 reading threads aborts](bugs/CRASH-101-more-threads-than-reader-slots.md)
- [CRASH-102: a schema id of 2^31 or more blocked its source](bugs/CRASH-102-schema-id-blocks-skip.md)
- [CRASH-103: a query runs on after its HTTP client has gone](bugs/CRASH-103-query-outlives-its-http-client.md)
- [CRASH-104: scans of a hub starve its updates](bugs/CRASH-104-hub-scans-starve-ingestion.md)
- [CRASH-105: near the memory limit, queries of hubs time out for good](bugs/CRASH-105-aggregates-discarded-before-the-throttle.md)
- [CRASH-106: a start offset above an open transaction halts the source as truncated](bugs/CRASH-106-start-above-open-transaction.md)
- [CRASH-107: a node with room for a hub aborted at each restart](bugs/CRASH-107-indexes-of-a-hub-at-a-restart.md)
- [CRASH-108: waiting queries with `include_positions` ended a gateway](bugs/CRASH-108-positions-of-waiting-queries.md)
- [CRASH-109: a replay under a small memory limit aborted now and then](bugs/CRASH-109-floor-below-the-allocator-step.md)
- [CRASH-110: a source never tried the second address of its registry](bugs/CRASH-110-second-registry-address.md)
- [CRASH-111: waiting requests for a query set ended a gateway](bugs/CRASH-111-grants-of-waiting-queries.md)
- [CRASH-112: a gateway grows until it aborts while a partition lacks its majority](bugs/CRASH-112-timeline-grows-in-a-stall.md)
- [CRASH-113: a starved host keeps its clients, and can get the leadership](bugs/CRASH-113-starved-host-keeps-its-work.md)
- [CRASH-114: long scans of a hub time out beside idle cores](bugs/CRASH-114-long-scans-beside-idle-cores.md)
- [CRASH-115: a bulk load that 0.3.0 began could not be resumed](bugs/CRASH-115-bulk-load-of-the-last-release.md)
- [CRASH-120: one small transaction makes a caught-up source stale](bugs/CRASH-120-transaction-rereads-messages.md)
- [CRASH-130: a compacted source halted after the upgrade from 0.3.0](bugs/CRASH-130-compacted-source-halts-after-upgrade.md)
- [CRASH-140: a hub with one frequent neighbor aborted its node at a restart](bugs/CRASH-140-hub-with-a-frequent-neighbor.md)
- [CRASH-150: the plans of waiting queries end a gateway](bugs/CRASH-150-waiting-plans.md)
- [CRASH-240: the leadership moved to a starved member](bugs/CRASH-240-handover-to-a-starved-member.md)
- [CRASH-241: a large checkpoint was loaded on one thread](bugs/CRASH-241-large-checkpoint-on-one-thread.md)
- [CRASH-261: an election in a stall failed default Bolt queries](bugs/CRASH-261-default-bolt-reads-in-a-stall.md)
- [CRASH-262: slow disks after a short power cut left the time unconfirmed](bugs/CRASH-262-slow-commit-after-a-reboot.md)
- [CRASH-271: a Protobuf source halted during an upgrade, and no `PUT` could resume it](bugs/CRASH-271-protobuf-halt-during-an-upgrade.md)
- [CRASH-272: a drop before all imports of 0.3.0 refused the next import](bugs/CRASH-272-key-property-of-an-old-drop.md)
- [CRASH-273: a new UTF-16 file was refused as an appended one](bugs/CRASH-273-utf16-prefix-inside-a-line.md)
- [CRASH-274: a migrated quantifier over a long list made its message invalid](bugs/CRASH-274-quadratic-presence-test.md)
- [CRASH-275: the search for an added key property can time out](bugs/CRASH-275-key-probe-timeout.md)
- [CRASH-280: another sequencer wins the election after a handover](bugs/CRASH-280-named-successor-loses.md)
- [CRASH-281: staleness approaches 2 s before a slow leader hands over](bugs/CRASH-281-late-handover-from-a-slow-leader.md)
- [CRASH-282: queries fail after a third of their timeout when a partition's replicas are all slow](bugs/CRASH-282-slow-replicas-count-as-silent.md)
- [CRASH-283: a third of the queries fail at eight times the peak rate](bugs/CRASH-283-lower-query-capacity.md)
- [CRASH-290: a slow schema command stalls the leader repeatedly](bugs/CRASH-290-slow-schema-command.md)
- [CRASH-300: load shedding outlasted the fault that started it](bugs/CRASH-300-shedding-outlasts-a-fault.md)
- [CRASH-302: waiting checkouts made a gateway refuse plain reads](bugs/CRASH-302-waiting-checkouts-refuse-reads.md)
- [CRASH-303: the throughput of expensive queries collapsed under overload](bugs/CRASH-303-expensive-queries-collapse.md)
- [CRASH-304: a withdrawal left the other gateways overloaded](bugs/CRASH-304-withdrawal-overloads-the-others.md)
- [CRASH-310: a set's aggregates that do not fit count as built](bugs/CRASH-310-aggregates-that-do-not-fit.md)
- [CRASH-311: no aggregate is built while closing is stalled](bugs/CRASH-311-no-aggregate-builds-in-a-stall.md)
- [CRASH-312: queries outside any query set stop all upserts](bugs/CRASH-312-other-queries-stop-upserts.md)
- [CRASH-313: a replica's catch-up splits a hub, whose checkouts then fail for a minute](bugs/CRASH-313-catch-up-splits-a-hub.md)
- [CRASH-314: a background update fails a check and discards a sliding window](bugs/CRASH-314-background-update-subtracts-an-absent-edge.md)
- [CRASH-320: a rolling restart makes every gateway fail `/readyz` at once](bugs/CRASH-320-rolling-restart-fails-all-gateways.md)
- [CRASH-365: a move swaps in a replica that has not built its aggregates](bugs/CRASH-365-moved-replica-is-cold.md)
- [CRASH-401: a sequencer loses its vote in a rollback to 0.3.0](bugs/CRASH-401-rollback-loses-a-vote.md)
- [CRASH-410: waiting checkouts got reads of a closed epoch refused](bugs/CRASH-410-reads-of-a-closed-epoch-are-refused.md)
- [CRASH-412: one request with a long list ended a storage node](bugs/CRASH-412-long-list-ends-a-storage-node.md)
- [CRASH-430: a source with a small queue never caught up with a compressed topic](bugs/CRASH-430-repeated-fetch.md)
- [CRASH-431: a command of 0.3.0 was refused after an addition and a drop](bugs/CRASH-431-added-and-dropped-key-properties.md)
- [CRASH-433: a source aborts gateways with a small `RLIMIT_DATA`](bugs/CRASH-433-thread-stacks-of-a-source.md)
- [CRASH-450: a bounded read moves a window away from the default reads](bugs/CRASH-450-bounded-read-moves-the-window.md)
- [CRASH-451: a long stall discards the aggregates of a busy hub](bugs/CRASH-451-long-stall-discards-aggregates.md)
- [CRASH-452: one request with many lists ended a storage node](bugs/CRASH-452-many-lists-end-a-storage-node.md)
- [CRASH-463: a command of 0.3.0 was refused after drops in two edge types](bugs/CRASH-463-drops-in-two-edge-types.md)
- [CRASH-466: a backlog with transactions aborts small gateways](bugs/CRASH-466-second-client-of-a-source.md)
- [CRASH-470: sequencers that started in a read outage never read their logs again](bugs/CRASH-470-unreadable-logs-are-not-reread.md)
- [CRASH-474: self-repair onto a spare stopped the upserts of its neighbors](bugs/CRASH-474-spare-takes-its-neighbors-reserve.md)
- [CRASH-490: a query set stores no aggregate of a costly expression](bugs/CRASH-490-costly-expression-is-not-stored.md)
- [CRASH-495: one catch-up after a pause of 1 s took 12.6 s (open)](bugs/CRASH-495-slow-catch-up-after-a-short-pause.md)
- [CRASH-496: load shedding gave up during timeouts, and started after a short burst](bugs/CRASH-496-shedding-depends-on-chance.md)
- [CRASH-497: after a kill of all replicas under load, the replay outlasts the recovery limit (open)](bugs/CRASH-497-replay-outlasts-a-kill.md)
- [CRASH-498: checkpoints take the spare CPU time that a catch-up needs (open)](bugs/CRASH-498-checkpoints-delay-a-catch-up.md)
- [CRASH-520: default reads scan after a bounded read in a very long stall](bugs/CRASH-520-bounded-read-after-the-log-limit.md)
- [CRASH-525: a storage node above its CPU quota can answer almost nothing](bugs/CRASH-525-throttled-storage-answers-nothing.md)
- [CRASH-530: a lost server kept its own replica from being rebuilt](bugs/CRASH-530-lost-server-counts-as-a-neighbor.md)
- [CRASH-570: a scan under backpressure kept a whole transaction in memory](bugs/CRASH-570-scanned-bytes-in-memory.md)
- [CRASH-572: each scan fetched the other partitions' open transactions again](bugs/CRASH-572-open-transactions-fetched-with-scans.md)
- [CRASH-590: each read far behind the tiles reverts the whole log](bugs/CRASH-590-distant-read-reverts-the-whole-log.md)
- [CRASH-622: a spare took the reserve of neighbors that were restarting](bugs/CRASH-622-restarting-neighbors-lose-their-reserve.md)
- [CRASH-650: in a stall, a read with a new time bound reverts the edges of all deleted neighbors](bugs/CRASH-650-reverts-of-deleted-neighbors.md)
- [CRASH-651: in a stall, a read with a new time bound reverts a large hub's inserts](bugs/CRASH-651-reverts-below-the-threshold.md)
- [SEC-1: input after a TLS `close_notify` was buffered without a limit](bugs/SEC-1-input-after-close-notify.md)
- [SEC-2: request headers alone made a gateway allocate gigabytes](bugs/SEC-2-declared-body-size.md)
- [SEC-3: clients without a token blocked other clients](bugs/SEC-3-clients-without-a-token.md)
- [SEC-4: a revoked token kept working](bugs/SEC-4-revoked-token.md)
- [SEC-5: deleted data stayed on a drained node](bugs/SEC-5-deleted-data-stays-on-drained-node.md)
- [SEC-6: error messages printed control characters](bugs/SEC-6-control-characters-in-errors.md)
- [SEC-6: halt causes showed refused values, and a retired secret decrypted Kafka passwords](bugs/SEC-6-kafka-causes-and-secrets.md)
- [SEC-7: a routing table listed an empty address](bugs/SEC-7-empty-bolt-address.md)
- [SEC-8: a `read` token read deleted values in the quarantine](bugs/SEC-8-quarantine-contents.md)
- [SEC-9: the built binary loaded libraries from the working directory](bugs/SEC-9-libraries-from-working-directory.md)
- [SEC-10: JSON output carried a producer's control characters to the terminal](bugs/SEC-10-control-characters-in-json.md)
- [SEC-11: a replaced password stayed in the snapshot of a quiet cluster](bugs/SEC-11-replaced-password-on-a-quiet-cluster.md)
- [SEC-12: deleted data stayed on running storage nodes](bugs/SEC-12-deleted-data-after-a-failed-copy.md)
- [SEC-13: a deleted hub was split again, so its id stayed in the files](bugs/SEC-13-deleted-hub-is-split-again.md)
- [SEC-14: a deleted id or an overwritten value stays in checkpoints as a block's base](bugs/SEC-14-deleted-id-as-a-block-base.md)
- [PROMISE-1: a backup failed although the cluster could serve it](bugs/PROMISE-1-backup-through-faults.md)
- [PROMISE-2: `AND` in `WHERE` did not guard a constant](bugs/PROMISE-2-guarded-constants-in-where.md)
- [PROMISE-3: steady readers lost the end of a response](bugs/PROMISE-3-truncated-responses.md)
- [PROMISE-4: four broken promises of Bolt](bugs/PROMISE-4-bolt-errors-and-routing.md)
- [PROMISE-5: /readyz passed with inbound packet loss, and failed on a healthy gateway](bugs/PROMISE-5-readiness-and-packet-loss.md)
- [PROMISE-6: replies come after their deadline under overload](bugs/PROMISE-6-late-replies.md)
- [PROMISE-7: a later restore had lower epochs](bugs/PROMISE-7-epochs-and-schema-of-a-restore.md)
- [PROMISE-8: clients gave up on ordinary faults](bugs/PROMISE-8-clients-give-up.md)
- [PROMISE-9: A new property failed as a computed key on another gateway](bugs/PROMISE-9-computed-key-of-newer-schema.md)
- [PROMISE-9: at_epoch expired within the retention on a restarted gateway](bugs/PROMISE-9-retained-epochs-after-gateway-restart.md)
- [PROMISE-10: over TLS, the connection limit sent no 503](bugs/PROMISE-10-connection-limit-over-tls.md)
- [PROMISE-10: workers never learned an added node's address](bugs/PROMISE-10-worker-addresses.md)
- [PROMISE-11: refusals of ordinary files did not name the cause](bugs/PROMISE-11-refusals-without-cause.md)
- [PROMISE-12: Bolt's RESET did not interrupt a query](bugs/PROMISE-12-bolt-reset.md)
- [PROMISE-12: the documents contradicted each other and the brief](bugs/PROMISE-12-contradictions.md)
- [PROMISE-13: the status hid a replica that had stopped following the log](bugs/PROMISE-13-status-hides-lagging-replica.md)
- [PROMISE-14: a changed failure domain was ignored](bugs/PROMISE-14-changed-failure-domain.md)
- [PROMISE-15: `backup verify` and `restore` failed on about 1,020 partitions](bugs/PROMISE-15-descriptor-limit.md)
- [PROMISE-16: later queries of a transaction waited their whole timeout for a silent partition](bugs/PROMISE-16-staleness-in-transaction.md)
- [PROMISE-17: a leader with a long link delay never handed over](bugs/PROMISE-17-delayed-leader.md)
- [PROMISE-18: a drain returned while the sequencer still voted](bugs/PROMISE-18-drain-waits-for-vote.md)
- [PROMISE-19: A variable-length pattern with a bound list enumerated all paths](bugs/PROMISE-19-bound-edge-list.md)
- [PROMISE-20: `collect` of 170,000 nodes exceeded `max_expression_steps`](bugs/PROMISE-20-collect-of-nodes-exceeds-steps.md)
- [PROMISE-21: a spare with a full disk blocked a rebuild](bugs/PROMISE-21-full-spare.md)
- [PROMISE-22: a drain left no quorum](bugs/PROMISE-22-drain-quorum.md)
- [PROMISE-23: with sequencers in two zones, one dead member stopped writes](bugs/PROMISE-23-two-zones.md)
- [PROMISE-24: `ingest` failed on a file that the stream had accepted a million events before](bugs/PROMISE-24-old-file-replay.md)
- [PROMISE-25: a 0.2.0 node on a full disk could not roll back](bugs/PROMISE-25-rollback-without-ballast.md)
- [PROMISE-26: a formatted sequencer that missed the first entry never voted](bugs/PROMISE-26-late-formatted-sequencer.md)
- [PROMISE-27: A declared property of a value of mixed kinds was refused](bugs/PROMISE-27-mixed-elements-refused.md)
- [PROMISE-28: an unconfirmed time refused queries that do not read it, and passed some that do](bugs/PROMISE-28-clock-usage.md)
- [PROMISE-29: A scan with a large pattern missed the default timeout](bugs/PROMISE-29-regex-scan-slowdown.md)
- [PROMISE-30: ordinary mappings halted their source (never released)](bugs/PROMISE-30-ordinary-mappings-halt.md)
- [PROMISE-31: valid multi-line cells were refused](bugs/PROMISE-31-multi-line-cells-refused.md)
- [PROMISE-32: a backfill of large batches in many partitions was 8 times slower](bugs/PROMISE-32-large-batches-in-many-partitions.md)
- [PROMISE-33: with one sequencer down and the leader restarted, one wrong clock stopped ingestion](bugs/PROMISE-33-unheard-sequencer.md)
- [PROMISE-34: two computed ids joined by `OR` no longer started the query](bugs/PROMISE-34-computed-ids-joined-by-or.md)
- [PROMISE-35: a guard against a text placeholder halted a mapped source](bugs/PROMISE-35-placeholder-comparisons.md)
- [PROMISE-36: `query` and `shell` repeated a timed-out query on every gateway](bugs/PROMISE-36-timed-out-query-was-repeated.md)
- [PROMISE-37: data rows were refused as a header or a title](bugs/PROMISE-37-rows-refused-as-headers.md)
- [PROMISE-38: each new session of a transactional topic stalled for seconds](bugs/PROMISE-38-serial-marker-scans.md)
- [PROMISE-39: an empty mount point counted as data](bugs/PROMISE-39-empty-mount-points.md)
- [PROMISE-40: a changed failure domain kept every node from starting](bugs/PROMISE-40-changed-domain-stops-nodes.md)
- [PROMISE-41: one slewed clock failed fresh queries on healthy gateways](bugs/PROMISE-41-slewed-clock-fails-fresh-queries.md)
- [PROMISE-42: `cluster start` waited for its whole timeout with an `ingest` token](bugs/PROMISE-42-start-waits-with-an-ingest-token.md)
- [PROMISE-43: a stream's hashes exceeded a lowered `max_request_bytes` in a restore](bugs/PROMISE-43-stream-state-exceeds-request-limit.md)
- [PROMISE-44: a spare without memory blocked a rebuild](bugs/PROMISE-44-spare-short-of-memory.md)
- [PROMISE-45: a sequencer with a full disk left the status healthy](bugs/PROMISE-45-sequencer-disk-full.md)
- [PROMISE-46: a source fell behind one busy partition among 128](bugs/PROMISE-46-busy-partition.md)
- [PROMISE-47: a stopped spare failed every bounded query](bugs/PROMISE-47-stopped-spare-fails-bounded-queries.md)
- [PROMISE-48: a damaged backup cancelled another restore](bugs/PROMISE-48-damaged-backup-cancels-restore.md)
- [PROMISE-49: a list of ids of several labels was refused before a later label](bugs/PROMISE-49-mixed-id-list.md)
- [PROMISE-50: milliseconds of late 1969 were refused after the upgrade](bugs/PROMISE-50-milliseconds-of-1969.md)
- [PROMISE-51: a parameter from 2^63 to 2^64 is refused (not a bug)](bugs/PROMISE-51-parameters-below-2-to-the-64.md)
- [PROMISE-52: the lookup of excerpts overflowed on a long string id](bugs/PROMISE-52-lookup-overflowed.md)
- [PROMISE-53: the tracking of a null exceeded a mapping's step limit](bugs/PROMISE-53-tracking-steps.md)
- [PROMISE-54: two ordinary producers made every bounded query fail](bugs/PROMISE-54-two-producers-block-freshness.md)
- [PROMISE-55: an optional field in a list comprehension halted a mapped source (never released)](bugs/PROMISE-55-optional-field-in-list-filter.md)
- [PROMISE-56: a placeholder beside an alternative still halted a mapped source (never released)](bugs/PROMISE-56-field-of-several-types.md)
- [PROMISE-57: a log lease outlasted a short `erasure_delay_ms`](bugs/PROMISE-57-log-lease-outlasts-erasure.md)
- [PROMISE-58: a rebuild alternated between two spares](bugs/PROMISE-58-rebuild-alternates.md)
- [PROMISE-59: a new backup left a cluster of 0.2.0 in an incomplete restore](bugs/PROMISE-59-new-backup-in-old-cluster.md)
- [PROMISE-60: a label test in `WHERE` refused queries that have rows](bugs/PROMISE-60-label-test-refuses-rows.md)
- [PROMISE-61: an idle Bolt connection with TLS delayed a stop](bugs/PROMISE-61-idle-tls-connection-delays-stop.md)
- [PROMISE-62: two sequencers below their memory reserve depended on the third](bugs/PROMISE-62-no-sequencer-sends-epochs.md)
- [PROMISE-63: a query on a stalled partition used its timeout once per URL](bugs/PROMISE-63-stalled-query-repeated.md)
- [PROMISE-64: two overlapping restores of a damaged backup left the cluster unavailable](bugs/PROMISE-64-overlapping-damaged-restores.md)
- [PROMISE-65: `restore` could not replace an interrupted restore on a cluster of 0.2.0](bugs/PROMISE-65-replacement-on-the-second-release.md)
- [PROMISE-66: the disjoint parts of a sorted table were refused as overlapping](bugs/PROMISE-66-sorted-parts-refused.md)
- [PROMISE-67: a list of patterns with Unicode classes no longer fitted the cache](bugs/PROMISE-67-pattern-list-exceeds-cache.md)
- [PROMISE-68: the example producer returned to a failed gateway](bugs/PROMISE-68-example-producer-returns-to-failed-gateway.md)
- [PROMISE-69: `import --number-rows` refused disjoint files with a few equal rows](bugs/PROMISE-69-disjoint-files-refused.md)
- [PROMISE-70: readiness missed outbound packet loss on a gateway that mostly receives](bugs/PROMISE-70-outbound-loss-is-outvoted.md)
- [PROMISE-71: reads failed for a moment after closing had stalled](bugs/PROMISE-71-reads-fail-after-idle-stall.md)
- [PROMISE-72: a valid message of 300 items halted its source (never released)](bugs/PROMISE-72-quadratic-null-tracking.md)
- [PROMISE-73: an earlier query kept a list of patterns out of the cache](bugs/PROMISE-73-shared-matchers-stayed.md)
- [PROMISE-74: ids of several labels were refused beside a label test](bugs/PROMISE-74-mixed-ids-beside-a-label-test.md)
- [PROMISE-75: an intact restore failed beside concurrent runs](bugs/PROMISE-75-concurrent-completion.md)
- [PROMISE-76: a backup's sources did not fit a cluster with the same limits](bugs/PROMISE-76-source-metadata-limits.md)
- [PROMISE-77: the drain of a node with a changed address could not be cancelled](bugs/PROMISE-77-drain-after-address-change.md)
- [PROMISE-78: an idle Python driver failed after a graceful restart](bugs/PROMISE-78-idle-python-driver.md)
- [PROMISE-79: the order of operands in an iteration decided whether a source halted (never released)](bugs/PROMISE-79-operand-order-in-iteration.md)
- [PROMISE-80: the status was healthy while a sequencer's disk was stalled](bugs/PROMISE-80-stalled-sequencer-disk.md)
- [PROMISE-81: all gateways failed `/readyz` when a stalled partition resumed](bugs/PROMISE-81-unready-after-a-stall.md)
- [PROMISE-83: a spare with a stalled disk blocked a rebuild](bugs/PROMISE-83-stalled-spare-blocks-a-rebuild.md)
- [PROMISE-84: an empty node did not join sequencers of 0.2.0 if its file listed sequencers that were not added yet](bugs/PROMISE-84-sequencers-not-yet-added.md)
- [PROMISE-85: a gateway on an empty disk listed running nodes as down during an election](bugs/PROMISE-85-status-of-an-empty-gateway.md)
- [PROMISE-86: during an upgrade, a 0.2.0 gateway that restarted in a young cluster answered nothing](bugs/PROMISE-86-catalog-of-epoch-zero.md)
- [PROMISE-87: a rebalance could end without a move](bugs/PROMISE-87-rebalance-ends-early.md)
- [PROMISE-88: Bolt connections are closed below the documented limit on input](bugs/PROMISE-88-bolt-input-counts-capacity.md)
- [PROMISE-89: an explicit null is attributed to an unrelated missing field](bugs/PROMISE-89-explicit-null-in-derived-list.md)
- [PROMISE-90: a part that no row reaches fails the whole query](bugs/PROMISE-90-unreached-part-fails-query.md)
- [PROMISE-91: the number of a removed node could be added again](bugs/PROMISE-91-number-of-a-removed-node.md)
- [PROMISE-92: a sequencer kept deleted data beyond a short `erasure_delay_ms`](bugs/PROMISE-92-short-erasure-delay.md)
- [PROMISE-93: a stalled spare blocked the rebuild of one of several replicas](bugs/PROMISE-93-stalled-spare-keeps-one-replica.md)
- [PROMISE-94: an expected value was a type error in a field with a default](bugs/PROMISE-94-expected-value-in-a-field-with-a-default.md)
- [PROMISE-95: deletes of split hubs were refused while memory was short](bugs/PROMISE-95-hub-delete-under-memory-pressure.md)
- [PROMISE-96: ids that a filter on stored data removes failed a query during a rolling upgrade](bugs/PROMISE-96-filtered-ids-during-an-upgrade.md)
- [PROMISE-97: cancelling the drain of a node with a changed address did not end its moves](bugs/PROMISE-97-cancelled-drain-with-a-new-address.md)
- [PROMISE-98: a gateway's first status called a stopped sequencer healthy](bugs/PROMISE-98-first-status-of-a-gateway.md)
- [PROMISE-99: an earlier conjunct did not guard a row's computed key](bugs/PROMISE-99-unguarded-row-key.md)
- [PROMISE-100: the typing check made valid batch queries quadratic](bugs/PROMISE-100-quadratic-typing-check.md)
- [PROMISE-101: quantifiers, simple CASE and guards on other lists were still refused](bugs/PROMISE-101-more-correct-queries-refused.md)
- [PROMISE-102: a field with a default was a type error in a chain, or beside arithmetic](bugs/PROMISE-102-defaulted-field-in-chains-and-arithmetic.md)
- [PROMISE-103: a node received a replica after its drain had returned](bugs/PROMISE-103-drained-target-gets-a-replica.md)
- [PROMISE-104: a storage node that has lost only its file `log-id` stops](bugs/PROMISE-104-lost-log-id-file.md)
- [PROMISE-105: `backup` and `status` did not fail over after a 503](bugs/PROMISE-105-failover-after-503.md)
- [PROMISE-106: a repeated list of alternatives no longer compiled](bugs/PROMISE-106-repeated-alternatives.md)
- [PROMISE-107: Bolt's RESET does not interrupt a query behind large pipelined messages (open)](bugs/PROMISE-107-reset-behind-large-message.md)
- [PROMISE-108: `backup recover` lacked positions of an epoch with thousands of streams](bugs/PROMISE-108-truncated-position-slice.md)
- [PROMISE-109: negations, tuples and alternatives were refused beside a label test](bugs/PROMISE-109-negated-and-alternative-ids-refused.md)
- [PROMISE-110: a guard above the step limit made the typing check refuse a correct query](bugs/PROMISE-110-expensive-guard-refuses-query.md)
- [PROMISE-111: `import` did not retry the first request of a sender thread](bugs/PROMISE-111-first-request-of-a-sender.md)
- [PROMISE-112: an id of another label was refused after an alias, a function or an aggregate](bugs/PROMISE-112-derived-ids-refused.md)
- [PROMISE-113: a backup with many edge properties did not restore into an equal cluster](bugs/PROMISE-113-restore-of-a-large-schema.md)
- [PROMISE-114: an undocumented refusal of a replay after a topic grew from one partition](bugs/PROMISE-114-replay-after-growth.md)
- [PROMISE-115: invalid arguments exited with status 1](bugs/PROMISE-115-exit-status-of-invalid-arguments.md)
- [PROMISE-116: three untrue statements about `import` and `backup verify`](bugs/PROMISE-116-untrue-import-and-backup-statements.md)
- [PROMISE-117: three changes of the query language had no upgrade step](bugs/PROMISE-117-sort-key-with-rand.md)
- [PROMISE-118: a repeated import of 0.2.0 failed, and invalid arguments exited with 1](bugs/PROMISE-118-repeated-import-and-exit-statuses.md)
- [PROMISE-119: new daily files with recurring endpoints were refused after an upgrade](bugs/PROMISE-119-daily-files-with-recurring-endpoints.md)
- [PROMISE-120: an unchanged file counted as a shortened version of an unrelated file](bugs/PROMISE-120-unrelated-files-with-one-first-number.md)
- [PROMISE-121: a promotion waits for a page that would fit (open)](bugs/PROMISE-121-promotion-waits-for-its-estimate.md)
- [PROMISE-122: a failed conversion in an unselected member invalidates the message](bugs/PROMISE-122-conversion-in-an-unselected-member.md)
- [PROMISE-123: an obsolete version of a numbered file blocks later corrections](bugs/PROMISE-123-obsolete-version-blocks-a-correction.md)
- [PROMISE-130: a source that had caught up stayed stale after a truncation](bugs/PROMISE-130-stale-after-a-truncation.md)
- [PROMISE-131: the WAL took the disk space of the next checkpoint](bugs/PROMISE-131-wal-takes-checkpoint-space.md)
- [PROMISE-132: a deleted source still refused bounded queries](bugs/PROMISE-132-deleted-source-still-halted.md)
- [PROMISE-133: a storage node was ready before it knew its partitions](bugs/PROMISE-133-ready-without-placement.md)
- [PROMISE-134: a repaired bulk load was reported as conflicting](bugs/PROMISE-134-repaired-load-conflict.md)
- [PROMISE-135: a backup exported an epoch of a bulk load in progress](bugs/PROMISE-135-backup-during-load.md)
- [PROMISE-136: requests that wait for an epoch were admitted and refused at the wrong times](bugs/PROMISE-136-overload-of-waiting-requests.md)
- [PROMISE-137: the end of a wide outage starts needless moves (open)](bugs/PROMISE-137-moves-at-the-end-of-an-outage.md)
- [PROMISE-138: the retry of a checkout is refused after a property was dropped](bugs/PROMISE-138-retry-after-a-dropped-property.md)
- [PROMISE-139: the retry of an applied checkout is throttled until it is too old](bugs/PROMISE-139-retry-of-a-checkout-is-throttled.md)
- [PROMISE-140: `count(DISTINCT ...)` fails where `count` succeeds](bugs/PROMISE-140-distinct-count-fails-legal-queries.md)
- [PROMISE-141: the route of bulk loads checks neither sizes nor values](bugs/PROMISE-141-load-route-skips-value-checks.md)
- [PROMISE-142: `backup recover` accepted running nodes of another container](bugs/PROMISE-142-recovery-ignores-a-lock.md)
- [PROMISE-143: over 2 MiB of schemas were compiled again and again](bugs/PROMISE-143-schema-cache.md)
- [PROMISE-144: a Protobuf edition was called malformed](bugs/PROMISE-144-protobuf-editions.md)
- [PROMISE-144: valid Parquet files were refused with a false cause](bugs/PROMISE-144-valid-parquet-files.md)
- [PROMISE-145: one lost S3 response failed a backup, and a failed export kept its files](bugs/PROMISE-145-lost-s3-responses.md)
- [PROMISE-146: the Python scorer gives up a payment beside a healthy gateway](bugs/PROMISE-146-example-scorer-gives-up.md)
- [PROMISE-147: the query statistics mislead after faults](bugs/PROMISE-147-misleading-query-statistics.md)
- [PROMISE-148: documented procedures omit steps, and an expired certificate is not reported](bugs/PROMISE-148-incomplete-procedures.md)
- [PROMISE-149: mismatches with Linux, systemd and Kubernetes](bugs/PROMISE-149-mismatches-with-the-platform.md)
- [PROMISE-150: long paths take superlinear time, and two errors are unclear](bugs/PROMISE-150-long-paths-and-unclear-errors.md)
- [PROMISE-151: one throttled checkout blocks all others, deletes included](bugs/PROMISE-151-throttled-checkout-blocks-others.md)
- [PROMISE-152: without a leader, one invalid query failed its whole request](bugs/PROMISE-152-invalid-query-without-a-leader.md)
- [PROMISE-153: a storage node dropped backup leases beyond 64](bugs/PROMISE-153-dropped-backup-leases.md)
- [PROMISE-154: the largest accepted schema could not be backed up](bugs/PROMISE-154-largest-schema.md)
- [PROMISE-155: commands that 0.3.0 ran were refused](bugs/PROMISE-155-refused-commands-of-the-last-release.md)
- [PROMISE-170: `import --from` refused a valid export](bugs/PROMISE-170-export-without-ttl-and-order.md)
- [PROMISE-180: repeating a command of 0.3.0 did not record it](bugs/PROMISE-180-repeat-leaves-no-record.md)
- [PROMISE-181: the guard of stored queries missed computed keys](bugs/PROMISE-181-guard-misses-computed-keys.md)
- [PROMISE-301: a longer route withdrew a gateway until it restarted](bugs/PROMISE-301-longer-route-withdraws-a-gateway.md)
- [PROMISE-321: `restore` and `/readyz` do not wait for the aggregates of the backup's query sets](bugs/PROMISE-321-restore-ends-before-the-aggregates.md)
- [PROMISE-366: a `PUT` with a short timeout replaces a set although nothing is built](bugs/PROMISE-366-short-put-stores-an-unbuilt-set.md)
- [PROMISE-380: workers polled under their own load, and checkouts were slower than in 0.3.0](bugs/PROMISE-380-polling-under-the-own-load.md)
- [PROMISE-411: throttled checkouts get retries and deletes refused at the gateway](bugs/PROMISE-411-gateway-throttles-retries.md)
- [PROMISE-420: load shedding refused requests that wait for an epoch](bugs/PROMISE-420-shedding-refuses-exempt-requests.md)
- [PROMISE-421: starved storage servers withdrew a healthy gateway](bugs/PROMISE-421-starved-storage-withdraws-a-gateway.md)
- [PROMISE-454: load shedding refused the bursts of a CPU quota](bugs/PROMISE-454-shedding-under-a-cpu-quota.md)
- [PROMISE-526: at its CPU quota, a gateway answers fewer requests than 0.3.0](bugs/PROMISE-526-fewer-answers-under-a-cpu-quota.md)
- [PROMISE-531: `restore --abort` failed after a lost reply in a mixed cluster](bugs/PROMISE-531-abort-fails-after-a-lost-reply.md)
- [PROMISE-571: the stall detector discarded the scans of a healthy source](bugs/PROMISE-571-scans-discarded-as-stalls.md)
- [PROMISE-610: with `client.rack`, a source stopped after a reassignment](bugs/PROMISE-610-partition-on-a-former-leader.md)
- [R1: `backup recover` accepted a majority of old disks](bugs/R1-recovery-from-old-disks.md)
- [R2: a small step of most clocks removed edges early](bugs/R2-small-clock-step-removes-edges.md)
- [R5: a data row was skipped as a title](bugs/R5-title-that-is-a-row.md)
- [R8: a source's age can be too small (open)](bugs/R8-source-age-behind-cut-off-brokers.md)
- [R9: times and decimals of Kafka Connect's Protobuf converter](bugs/R9-connect-protobuf-types.md)
- [R10: an upsert of an edge that has expired only by the clocks keeps its other properties](bugs/R10-upsert-of-a-hidden-edge.md)
- [R11: every later clock gap postponed a suppression](bugs/R11-suppression-ends-late.md)
- [R12: ambiguous keys and times of a mapping were stored](bugs/R12-ambiguous-keys-and-times.md)
- [R12: an unknown header or total in a CSV file is stored as data](bugs/R12-csv-rows-with-two-meanings.md)
- [R13: an `--id-from` key that two shards shared merged two edges](bugs/R13-key-of-two-shards.md)
- [R14: only the gateway checked `if_version`](bugs/R14-if-version-at-the-leader.md)
- [R17: the largest hub's partition throttles ingestion at three sites (open)](bugs/R17-largest-hub-throttles-ingestion.md)
- [R18: a second stall after the consumer, a broker and the registry were killed](bugs/R18-second-stall-after-kafka-faults.md)
- [R19: a paused partition stops acknowledgements and ages default reads (open)](bugs/R19-paused-partition-ages-default-reads.md)
- [R20: a returned site was ready before its replicas](bugs/R20-returned-site-is-ready-too-early.md)
- [R21: a majority of a partition's replicas waits for memory](bugs/R21-majority-waits-for-memory.md)
- [R22: uncharged allocations can end a server at its memory limit](bugs/R22-uncharged-allocations.md)
- [R23: one fetch of a highly compressed topic exhausts a gateway's memory](bugs/R23-compressed-fetch.md)
- [R24: a regular expression keeps a thread for up to a minute after its timeout](bugs/R24-match-outlasts-its-timeout.md)
- [R26: a trimmed log stranded a committed bulk load](bugs/R26-load-stranded-by-a-trimmed-log.md)
- [R27: whoever has a backup can test whether a suppressed id existed](bugs/R27-suppressed-ids-can-be-tested.md)
- [R30: the p99 exceeds 50 ms on separate machines (open)](bugs/R30-latency-on-separate-machines.md)
- [R34: a large replica restarts in more than 20 s (open)](bugs/R34-slow-restart-of-a-large-replica.md)
- [R39: a migrated condition skipped a message that lacks its field](bugs/R39-migrated-condition-skips-message.md)
- [R40: replicas in one failure domain were neither reported nor moved](bugs/R40-shared-failure-domain.md)
- [R42: a mistyped member of a large value matched nothing](bugs/R42-mistyped-member-of-a-large-value.md)
- [R43: moves count the same free space twice (partly fixed)](bugs/R43-shared-free-space.md)
- [R46: a query set and a schema change could pass each other](bugs/R46-concurrent-set-and-schema.md)
- [TEST-1: `test_unread_responses_are_bounded` failed once in CI](bugs/TEST-1-unread-responses.md)
- [TEST-2: The comparison with Neo4j accepted wrong results](bugs/TEST-2-neo4j-comparison-accepted-wrong-results.md)
- [TEST-3: CI's recorded history checks no deadline or freshness](bugs/TEST-3-history-coverage.md)
- [TEST-4: a simulation seed did not always give the same run](bugs/TEST-4-simulation-depends-on-addresses.md)
- [TEST-5: a new mock Kafka cluster already has the test's topic](bugs/TEST-5-mock-topic-exists.md)
- [TEST-6: a console test lost its double click under load](bugs/TEST-6-double-click-under-load.md)
- [TEST-7: stopping a mock broker could abort the test process](bugs/TEST-7-mock-broker-aborts.md)
- [TEST-8: a test could miss every checkpoint that it meant to stall](bugs/TEST-8-checkpoint-removes-leased-files.md)
- [TEST-9: a test's memory limit ignored the threads of a restart](bugs/TEST-9-thread-stacks-after-a-restart.md)
- [TEST-10: a test killed a node twice](bugs/TEST-10-signal-to-an-exited-node.md)
- [TEST-12: added sequencers were never promoted between a test's pauses](bugs/TEST-12-promotion-between-pauses.md)
- [TEST-13: a test's readers could finish before its writer's first epoch](bugs/TEST-13-readers-without-epochs.md)
- [TEST-14: a test's room grew with the threads that its load had started](bugs/TEST-14-room-of-the-hub-delete.md)
