# Avro, Protobuf and the schema registry

## Problem

Every topic with a schema registry was refused as malformed JSON. A transcoder needs a second topic, whose lag `age_ms` cannot see.
The options below were compared by reading the libraries' sources. The speed of the decoders has not been measured.

## Avro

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

## Not built

Times and decimals that Connect's Protobuf converter marks in field options are plain numbers. The benchmark has no Avro mode, and a topic's partitions are not shared among gateways.
