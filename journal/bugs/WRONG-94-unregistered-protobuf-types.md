# WRONG-94: Protobuf fields of unregistered types decoded as absent

**Found by.** A model tester of the Kafka source.

**Symptom.** A `google.type.DayOfWeek` read as null, and removed its property.

**Cause.** Only two files of `google/type` were built in, and the test for an unknown type missed enums and the values of maps.

**Fix.** All 17 files are built in. Reading a field of any unknown type halts the source. The same mistake had another form: the library puts a value that its enum lacks, or one of another wire type,
among the unknown fields. Reading such a field is now invalid.

**Cost.** None.

**Test.** `ProtobufFieldNeverLooksUnsetByMistake`.
