# Sharing a topic's partitions among gateways

This design exists only in [commit 25a88fa](unreleased-work.md).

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
