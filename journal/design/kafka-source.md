# Kafka sources: fencing, freshness and librdkafka

The source has to apply each message once, move between gateways, and never let a stale graph look
fresh. Apart from the throughput section, the options were compared by reasoning, not built.

This entry describes version 0.1.0, with librdkafka 2.0.2. [Kafka continuity](kafka-continuity.md) has the later
checks. The real broker has replaced most of the scripted one, and `scripts/bench --kafka` has replaced
`scripts/bench-kafka` (last in commit 8fb956f).

## Who consumes

| Option | Verdict |
| --- | --- |
| A Kafka consumer group | A second membership protocol, with a default session timeout of 45 s and group permissions. It cannot fence writes to our log. |
| Every gateway consumes, and compare-and-set on the offset picks a winner | Correct, but it multiplies broker traffic and parsing by the number of gateways. |
| A lease in the sequencers' metadata | Chosen. Failover takes about 1 s, and timeouts affect only efficiency. |

Compare-and-set on the offset first looked like enough fencing. It prevents duplicates, but a consumer
that is cut off keeps reading the broker, and its queued batches chain correctly from the saved offset.
They would be applied after a `DELETE`, or after a `PUT` that changed `on_invalid`. So batches and
metadata updates gained a condition on one metadata key, which the leader checks against admitted but
uncommitted updates too. A control stream with its own compare-and-set would have needed no change in
the sequencer, but it cannot guard another stream's batch and would appear in `positions`.
With the condition removed from batches, `test_cut_off_consumer_is_replaced_and_fenced` fails.

A halt is stored in the lease and not in the heartbeat, so that a resent heartbeat cannot undo it.

## Lag in age_ms

| Option | Verdict |
| --- | --- |
| Message timestamps | Producers' clocks, and silent about an idle or unreachable topic. |
| The consumer sends its lag to the other gateways | Not tied to an epoch, so wrong for `at_epoch` and while closing is stalled. |
| The consumer logs a wall-clock time | Breaks the bound when clocks disagree. |
| The consumer logs an epoch number | Chosen. |

The consumer notes the newest committed epoch E, asks the brokers for their end offsets, and logs E as
the watermark once the saved positions have reached those offsets. Every gateway has a probe that
confirmed an epoch below E, and so was sent before E was committed. The time since that probe bounds the
source's lag on the gateway's own monotonic clock. A consumer that dies simply stops advancing the
watermark. Probes older than the retention period are thinned to one in 2 s, so an outage keeps a
meaningful age for a day.

- A new source's first watermark could have been its creation epoch. A day of backlog would then look
  100 ms old, so it is "unknown" instead, except with `"latest"`.
- The end offsets are high watermarks, from a second handle with `read_uncommitted`. librdkafka passes the
  isolation level to ListOffsets, so the reading handle would get the last stable offset, and a hung
  transaction that blocks committed messages would look like no lag.

## librdkafka

Read: `rdkafka.h`, `rdkafka_mock.h` and `CONFIGURATION.md` of 2.0.2, and parts of the fetch, ListOffsets
and queue code of other versions. The mock cluster has no call to add partitions or to speak TLS, so a
scripted broker covers those, transactions and corruption.

| Assumption | Basis | Consequence |
| --- | --- | --- |
| Transaction markers are not delivered, and the end-of-partition event has the next fetch offset | Source; `test_transactions_and_offset_gaps` | That event advances the position. Otherwise a topic that ends in a marker lags for ever. |
| `auto.offset.reset=error` reports a missing offset as a message error | `CONFIGURATION.md`; `test_halts_at_deleted_or_future_offset` | The source halts. The default would jump to the end. |
| Checksums are not verified by default | `CONFIGURATION.md`; `test_corrupt_batch_is_never_skipped` | `check.crcs` is fixed, and any fetch error restarts the client at the last position. |
| The default SASL mechanism is GSSAPI, which runs `sasl.kerberos.kinit.cmd` | `CONFIGURATION.md` | A list of allowed names is not enough: the mechanism must be given, and be PLAIN or SCRAM. |
| The timestamp -1 makes `rd_kafka_offsets_for_times` return end offsets | Not in the header; observed on both test brokers | One request per leader for each sample. |
| `rd_kafka_consume_stop` and the lookups block | `rdkafka.h` | They run on the source's threads, which the event loop joins only once they have finished. |

## A schema change that races a message

A producer may publish as soon as another gateway has acknowledged a schema. On the first invalid message of
a chunk the reader waits for a quorum-confirmed catalog and parses again. One confirmation covers the chunk
(up to 4,096 messages), since all of it was fetched before the request. Without the confirmation,
`test_schema_change_races_message` quarantines a valid message.

## Quarantine

It is in the sequencers' metadata, the only store that commits atomically with a batch and is not the
graph. That store is in memory on every sequencer and gateway, so it is capped. Dropping the oldest entries
at the cap would lose data, so the source waits instead.

## Throughput

One thread reads and parses all partitions of a source. Spreading partitions over threads or gateways was
not built, because that thread kept up with twice the target of 250,000 events/s.

The first runs of `scripts/bench-kafka` failed: at 250,000 events/s the source fell behind, the mock
deleted unread offsets, and the source halted and said so. The suspects were our reader and
librdkafka's fetch backoff. A control run with `kcat` as the only consumer showed that it was the mock:

| Producers' `linger.ms` | Messages that `kcat` received in 10 s, of 2,500,000 | Our source at 250,000/s for 30 s |
| --- | --- | --- |
| 5 | 1,138,688 | Halted in 3 of 3 runs |
| 50 | 2,498,560 | All events in 3 of 3 runs; `age_ms` p99 of 431, 328 and 332 |

At 500,000 events/s with 50 ms, one run saved all 15,000,000 events with a p99 of 629 ms. The limit was not
searched for. Small producer batches at this rate remain untested, for lack of a broker that serves them.

Those runs also exposed a bug in the benchmark: it divided the produced count by the time, and so printed
249,000 events/s for a halted source. It now counts saved offsets.

## Start offsets

- `"latest"` is resolved during the `PUT`, so every message produced after the reply is consumed.
  `"latest"` and explicit offsets need the brokers then, and fail with `UNAVAILABLE` without them.
- A source never moves backwards: each partition continues at the larger of its saved offset and its
  start offset. To read a topic again, use another name.
- An explicit start offset holds, also above an open transaction, until another one above 0 replaces it. A `PUT` with the offset 0
  succeeds and keeps the earlier one. An offset past the end of its partition holds only while the definition has it.
- `"earliest"` and `"latest"` are resolved once for a name: `"earliest"` when the source first reaches each partition.
  From then on both continue at the saved offsets, also after a `DELETE` or a restore. Only explicit offsets skip messages.
- A source that has read nothing resolves `"latest"` again on another Kafka cluster, if its first `brokers` lacked the topic.
- A partition that is added later is read from offset 0.

## Proof of an end offset

A Kafka leader that is cut off from its controller reports an end offset that no longer grows. So a sample counts only if,
for each partition, no other replica can have acknowledged a message. The replicas that do not name the same leader must be

- a minority, and fewer than `min.insync.replicas`, or
- unable to be elected: the leader reports all of them offline and out of sync, its in-sync set has at least
  `min.insync.replicas` members, and `unclean.leader.election.enable` is false.

Without the permission `DescribeConfigs`, every replica must answer. A sample also needs the source's cluster id and topic id, and
no end offset below a saved offset. Otherwise the source is `retrying` and its age grows, though it keeps reading what it can.

The proof covers messages that were produced with `acks=all`. Brokers cannot report what an operator changes while they are cut off
from the controller. If all replicas that answer are cut off, the source misses a forced unclean election, a change of these two
settings, and a partition added on other brokers.

## Buffers and fetch sizes

One thread reads a source. Up to three more evaluate its mapping when 256 or more messages are waiting.
The consumer stops reading while `max_source_pending_bytes` (16 MiB) await the sequencers, so under
overload the backlog stays in Kafka. librdkafka also prefetches up to 96 MiB or 500,000 messages for each
source, plus one decompressed fetch. A fetch asks for 2 MiB, divided among the partitions but at least 16 KiB of each,
and must arrive within 60 s. If most batches exceed a partition's share, the source raises it to two batches, at most 1 MiB,
and if partitions fill their share, to at most 256 KiB, or 64 MiB of decompressed data for all partitions. Neither applies to
batches that are compressed over 8 times. `max.partition.fetch.bytes` fixes the share, at the cost of that much decompressed data for each partition.
If a batch of events is throttled for its own [cost](../../docs/resource-limits.md), the source sends smaller ones for 10 minutes.
`max_source_count` is 64. A gateway starts a consumer only while 256 file descriptors are free for
clients. Otherwise the source is `retrying`, and moves to a gateway that has them.

## What was tested

| Broker | Cases |
| --- | --- |
| Apache Kafka 4.1.2 with three brokers (`scripts/test-peers`) | TLS with `PLAIN` and SCRAM; the four compression codecs; transactions; compaction; retention; node deletes in a backfill, also from mapped tombstones; the example mappings; added partitions; a re-created topic; another cluster; an unclean election; broker restarts; the checkout workload with checked answers |
| librdkafka's mock cluster with `kcat` (`tests/cluster/kafka/test_kafka.py`) | Snapshots and `age_ms` checked against a model while the consumer is killed and paused, and the sequencer leader and a broker are stopped; start modes; skipped messages across a crash of all nodes; halting; deleted offsets; schema changes; outages; backpressure; a mapping through failover and restore (`test_kafka_mapping.py`) |
| A scripted broker in Python (`tests/cluster/kafka/test_kafka_protocol.py`) | Corrupt batches; removed messages and transaction markers; a deposed leader; halts, skips and their retries; added partitions; a replaced log without topic ids or leader epochs; a consumer cut off from the cluster |
