# CRASH-87: one Protobuf message ended every gateway

**Found by.** A model tester of the Kafka source.

**Symptom.** All gateways ended in turn, and again after a restart, also with `"on_invalid": "skip"`.

**Cause.** A schema that defined `google.type.Date` with a `year` of its own type recursed without end. A field with `[weak = true]` failed a check of libprotobuf, whose exception nothing caught.

**Fix.** A known type checks the type of each field before it reads it. The library gets only messages, fields and enums, without options; see [the design](../design/closed-decoders.md). Its exception halts the source.
A schema has at most 8,192 message types, because the library recurses along a chain of them.

**Options.** Clearing only `weak` would leave every other option that the library checks.

**Cost.** A schema with more types halts its source.

**Test.** `NoProtobufSchemaEndsTheProcess`, `tests/fuzz/kafka_message_fuzzer.cc`.
