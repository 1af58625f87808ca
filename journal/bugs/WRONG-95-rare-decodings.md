# WRONG-95: three rare decodings were wrong

**Found by.** Model testers of the Kafka source and of the faults of public reports.

**Symptom.** An unset `oneof` member read as its default, `"scale": "2"` stored 12.50 as 1250, and a map key ended at a zero byte.

**Cause.** A default took precedence over the `oneof`; an unreadable scale counted as an absent one; libavro passes keys as C strings.

**Fix.** An unset member is null. A scale is an integer or its text, and reading a decimal with any other halts the source. Keys keep their length.
An Avro `int` beyond 32 bits and a Boolean above 1 are now invalid.

**Options.** Avro's specification reads an invalid decimal as bytes. Its base64 text would have become a string id without an error.

**Cost.** None.

**Test.** `AvroValuesAreExactOrRefused`, `ProtobufFieldNeverLooksUnsetByMistake`.
