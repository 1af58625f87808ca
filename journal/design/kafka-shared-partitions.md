# Sharing a topic's partitions among gateways

This design exists only in [commit 25a88fa](unreleased-work.md). [The last section](#whether-one-gateway-suffices) measures whether it is needed.

## Problem

One gateway consumed a whole source. Its reader thread bounded the source's rate, that gateway alone paid for
the mapping, and its failure stopped every partition. The options were compared by reasoning.

## Which sources can be shared

A node delete and the upserts that name the node lie in different partitions, and are applied in timestamp order
([Kafka continuity](kafka-continuity.md)).

| Option | Verdict |
| --- | --- |
| A barrier between gateways | Before any upsert, a consumer needs every other's word that no earlier delete is pending, and a delete needs the reverse. That is a commit or two for each of 50 deletes a second, more in a backfill, and a paused gateway stops all. |
| Share until the first delete appears | Another consumer may already have applied a later upsert. |
| **Share if the mapping needs no order** | Chosen. That holds without `delete_node`, or if each has a `suppress_for` of at least a day, so that it outlasts the lag between consumers. |

Any other source keeps one consumer, the merge and the barrier; a message without a mapping can always be a
delete. A shared source also skips the merge's round trips for end offsets. One difference remains: an edge
upsert that is suppressed does not create its other endpoint, so that node may be absent instead of isolated.

## One lease or one for each partition

A batch can be conditional on one metadata key. With a lease for each partition, a `PUT`, a `DELETE` and a halt
would have to fence all of them against concurrent takeovers. So the one lease lists the gateways, and partition
P belongs to entry P modulo their number. The cost is that a rebalance reconnects every consumer. To keep that
rare, a gateway joins only after it has reached every partition's leader, and a removed one waits 1 s, doubling
up to 5 minutes. The first consumer runs alone until the topic's identity and `"earliest"` are saved.

Each consumer logs a watermark for its own partitions, and `age_ms` takes the oldest. A rebalance sets all of
them to that oldest one in the same update. Keeping them would be wrong: a lagging partition could move to a
consumer whose watermark is recent.

## Invalid messages

No consumer sees the whole topic, so eight of them would tolerate eight times as many invalid messages. Summing
each partition's trailing invalid messages would halt a wide topic with a minority of invalid ones. Instead the
first consumer compares, at each heartbeat, the growth of all positions with that of the quarantine. It halts
after those messages were quarantined, whereas a consumer's own limits halt before.

## Whether one gateway suffices

The criterion was 400,000 operations/s with half of the gateway's CPU to spare. The figures are CPU time from each thread's `schedstat`, over 5 s of
`scripts/bench --profile checkout --scale 0.01 --partitions 6 --replicas 1 --storage-nodes 3 --query-rate 0 --event-rate 400000 --kafka --kafka-format FORMAT`.
The brokers, the driver and the cluster shared 10 CPUs of a busy machine, and no run reached 400,000/s. Each message is one operation, and the mapping has 18 entries.
Fetching and submitting add 0.7 µs to each row (1.0 µs in the slower of the first Avro runs).

| Format and version | Reader and pool, µs per message | Of that the reader | Messages/s, thousands |
| --- | --- | --- | --- |
| JSON | 5.3 | 1.9 | 331 |
| **JSON, without erasing absent fields from the map** | 4.9 | 1.8 | 353 |
| Avro | 10.0, 13.0 | 3.1, 3.9 | 307, 236 |
| **Avro, with a record's selected fields in sorted order** | 7.9, 8.6, 7.8, 7.9 | 2.6, 2.8, 2.6, 2.6 | 326, 319, 330, 331 |
| The same with five pool threads instead of three | 8.7, 9.3 | 2.2, 2.4 | 286, 270 |
| The same with three, and one node for a union and its branch | 8.4, 8.2 | 2.8, 2.7 | 308, 310 |

Before, a fifth to a third of Avro's time went to validating, copying and sorting the same field names for each message. The profile is now flat. Avro costs more than JSON here because
each message has all 20 fields, most of them null. Passing a datetime to the event parser as milliseconds would save its formatting, but that parser refuses the numbers of early 1970.

By these costs, 400,000 messages/s take 2.2 cores as JSON and 3.4 as Avro.

| Gateway | JSON | Avro |
| --- | --- | --- |
| 3 cores, as in the sizing table | Missed | Missed |
| 8 cores | Met, by extrapolation | Half of the CPU is spare, but **the reader thread would be saturated at about 385,000/s** |

**Decision: the partitions stay with one gateway.** The peak of the main job, 250,000 events/s, takes two thirds of the reader thread as Avro. Sharing would not help a topic of one partition or one with ordered node deletes,
and each rebalance would reconnect every consumer. The next steps for a higher rate are cheaper: more pool threads, which lowered the reader's load but could not raise the rate on those 10 CPUs,
and building records without the detour through JSON text. [Both are now built](mapping-cost.md).
