# Decoders that accept a closed list of features

**Problem.** Seven bugs of 0.3.0 had one cause: the decoders passed a whole schema to a library, ignored what they did not know, and rounded decimals before their use was known.

**Rule.** A decoder takes only the parts of a schema that decoding needs. A value that it cannot read exactly is an error that names the cause. If the schema is at fault, the source halts, also with `"skip"`.

## Avro

| Option | Outcome |
| --- | --- |
| Give libavro a reduced schema with generated names | Rejected. Generating names needs a resolver of names and namespaces, which is the parser. Map keys would still end at a zero byte. |
| Read the schema and the binary encoding in the project | Chosen. The reader is shorter than the allocator and the callbacks that bounded libavro, and copies no string. |

This reverses the choice in [avro-and-protobuf.md](avro-and-protobuf.md). libavro now encodes the generated messages of the tests, as an independent implementation.
An unknown logical type still gives its underlying type: the specification demands it, and writers such as Hive rely on it.

## Protobuf

libprotobuf still parses the text and the messages. Its descriptors are built from messages, fields and enums only, and always as proto2, which has none of proto3's restrictions on defaults and names.
Whether an unset field is null comes from the original syntax. Every enum is then closed, so a read also looks for its field among the unknown ones.

## Decimals

| Option | Outcome |
| --- | --- |
| Return whole decimals as integers | Rejected. `value.amount / 3` would be an integer division for some amounts. That holds from 2^53 on too (WRONG-131). |
| Decide by the expression around the read | Rejected. `coalesce`, `CASE` and list comprehensions hide the use. |
| A new type of value | Rejected. Every function and the wire format would need it. |
| A float with a tag, which indexes the message's exact values | Chosen. Copies keep the tag, and every function that does not know it gives the float of 0.3.0. |

## Ids of 0.3.0

Exact values have other texts than 0.3.0 stored, so a source name that it knew keeps its readings (`legacy_ids`).

| Option | Outcome |
| --- | --- |
| An upgrade step that rewrites the mapping | Rejected. A source whose operator misses it stores each element twice. |
| A flag that the next `PUT` clears | Rejected. A `PUT` also resumes a halted or restored source, and changes a password. |
| A record for each name, which outlives a `DELETE` as its offsets do | Chosen. A name without one is from 0.3.0. It is written from cluster version 5 on, and the definition's format is unchanged. |

Such a source computes ids, conditions and strings with floats, and other properties exactly. If a message has a decimal that its float does not identify, each id is computed both ways, and a difference halts the source.

## Tests

Two generators write a schema and a message from a string of choices, through libavro and libprotobuf. A unit test compares 2,000 of each with the decoders. The fuzz target does the same, and then edits the schema and the bytes.

The unit tests of these fixes were also built against the libraries of 0.3.0, where each fails. The test of renamed fields does not compile there.

## Speed

CPU time in µs to decode a message of 20 fields and map it to two events, with one decimal and one time in microseconds. Each is the least of 120 rounds of 5,000 messages, on a busy machine.

| Format | 0.3.0 | Now | With `legacy_ids` and `debezium` |
| --- | --- | --- | --- |
| JSON, with plain numbers | 1.93 | 1.96 | 2.03 |
| Avro | 2.53 | 2.28 | 2.58 |
| Protobuf | 6.84 | 6.66 | 7.01 |
