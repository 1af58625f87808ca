# R9: times and decimals of Kafka Connect's Protobuf converter

**Found by.** The record in `design/avro-and-protobuf.md`.

**Symptom.** The record says that types marked in field options reach a mapping as plain numbers.

**Cause.** Two versions of the converter's `ProtobufData` were read; it was not run. It writes Connect's types as `Timestamp`, `Date`, `TimeOfDay` and `confluent.type.Decimal`, of which `TimeOfDay` halted a source.
Debezium's `VariableScaleDecimal` is a nested message, which became a map. Debezium's own time types are integers without any option, so the record was wrong about them.

**Fix.** `TimeOfDay` and `VariableScaleDecimal` are converted, and so is a field whose option `confluent.field_meta` has a `connect.name`.
The converter passes defaults to a proto3 schema, and columns such as `id` and `_id` conflict in libprotobuf 3.21; both now load.

**Open.** An unmarked integer has no unit. The mapping's check of units refuses days and microseconds as a timestamp.

**Cost.** A mapping that read the fields of those two types must read the whole value.

**Test.** `ProtobufOfKafkaConnectKeepsItsMeaning`.
