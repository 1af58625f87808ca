# Avro, Protobuf and the schema registry

## Problem

Every topic with a schema registry was refused as malformed JSON. A transcoder needs a second topic, whose lag `age_ms` cannot see.
The options below were compared by reading the libraries' sources. Avro's [speed](kafka-shared-partitions.md#whether-one-gateway-suffices) was measured later, and Protobuf's has not been.

## Avro

[closed-decoders.md](closed-decoders.md) later replaced libavro.

libavro's generic values allocate whatever a count claims: eight bytes of `array<null>` took 670 MB. They recurse as deeply as the message does.

| Option | Outcome |
| --- | --- |
| Validate the counts first | Rejected: that pass would be a second decoder. |
| Generic values behind a limiting allocator | Rejected: an array of empty records allocates nothing and still loops, and a recursive schema exhausts the stack. |
| Let `avro_value_read` fill our own implementation of its value interface | Chosen. Every node and string comes from one arena with a limit, and each node knows its depth. |

The library discards `logicalType`, so the schema's JSON is walked beside its own tree. It has no references between schemas, so they are parsed as the earlier branches of a union.
Debian's build formats all threads' errors into one global buffer, so the program defines the two functions that write it.

## Protobuf

`DynamicMessage` parses into an arena whose blocks count toward the same limit, since two bytes can stand for an object of any size. The parser of schemas has no limit of depth, so its tokenizer checks that first.
Serializers do not register well-known imports, and Python's sends descriptors in base64; both are accepted. An import that only defines options may be missing. A field of a missing type fails when it is read,
because an enum would otherwise look like an absent message and remove a property.

## The registry

The reader loads a message's schemas before the converters see it, so conversion still does no I/O and depends on nothing but the message. The existing HTTP client serves, in place of libcurl and its 25 libraries.

| Response | Effect | Why |
| --- | --- | --- |
| None, or any error | The source retries, and ages | With `"on_invalid": "skip"`, an outage would otherwise lose messages. |
| The registry's code 40403, six times | The source halts at the message | A retry forever would leave no way past a corrupt id. A replica of the registry may lag, and a wrong URL may name another registry, so it is never skipped by default. |

## Debezium's placeholder

Treating the field as absent would halt a source at the first update of a wide row, and `coalesce(optional(...), null)` would erase the value. Testing only a property's result would store `toUpper` of the placeholder.
So the read itself ends the evaluation: a property stays unchanged, and a condition or an id makes the message invalid.

## A start time

It becomes explicit offsets at the `PUT`, which a backup and an older gateway understand. If the first offset at that time is also the earliest that the broker retains, later messages may be gone, so the `PUT` is refused.

## Under faults

`scripts/bench --profile checkout --scale 0.01 --kafka --kafka-format avro` ran 100,000 events/s and 100 checkouts/s for 25 s with each fault, on 10 CPUs of a busy machine.
The processes were restarted after 4 s. None of 36,930 checked answers was wrong, and the stream's position equalled the number of events.

| Killed | Failed checkouts | Ingestion |
| --- | --- | --- |
| The registry | 0 of 2,483 | Unaffected |
| The consuming gateway, the partition's leader and the registry | 1,207 of 2,494, of which 1,178 were `STALE_SNAPSHOT` | Stopped for 10 s, until the registry had started |

The next consumer has no schemas, so its failover depends on the registry. That stays. It takes two faults at once, and its effect is the one specified for an unreachable
registry: the source waits and ages, and no message is lost or judged invalid. Saving the schemas would put up to 4 MiB each into the replicated metadata and the backups, and a
copy would hide a registry that was rebuilt with other ids. A cache on every gateway would need each to follow the topic's ids.

Later runs lasted 45 s each, with the restart after 10 s, on five CPUs of a busy machine. None of 265,043 checked answers was wrong, and every position was exact.

| Killed | Events/s; checkouts/s | Worst staleness | Failed checkouts |
| --- | --- | --- | --- |
| The registry | 60,000; 300 | 0.14 s | 0 |
| The consuming gateway | 60,000; 300 | 1.4 s | 95: 4 on its connections, the others from overload |
| The same, with one replica | 150,000; 100 | 1.5 s | 1, on its connection |
| The partition's leader | 60,000; 300 | 11.8 s | 3,819, of which 2,607 were `STALE_SNAPSHOT` |
| All three | 60,000; 300 | 15.5 s | 6,742, of which 5,008 were `STALE_SNAPSHOT` |
| The same, with one replica | 150,000; 100 | 15.6 s | 1,089, of which 1,046 were `STALE_SNAPSHOT` |

Kafka replaces a killed leader only after `broker.session.timeout.ms`, by default 9 s. Until then no gateway can prove that it has every message, so a query with `max_staleness_ms` has to fail.
In the last run the source was fresh again after 15 s, but the driver still had a backlog for the brokers at the end.

Two runs at 400,000 events/s hung with the source at the topic's end. The driver had deadlocked: with a full queue, librdkafka's `rd_kafka_produce_batch` waits while it holds the topic's lock.
The driver now produces message by message. The server has no producer.

## Not built

A topic's partitions are not shared among gateways.
