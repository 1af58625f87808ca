# LOSS-93: a valid Avro schema made all its messages invalid

**Found by.** Model testers of the Kafka source and of the faults of public reports.

**Symptom.** After a decimal field with the default 0 was added, a source halted for good. With `"on_invalid": "skip"` it dropped every message of that version.

**Cause.** libavro's parser refuses `\u0000`, non-ASCII names and the type `error`. A schema that did not compile counted as a fault of each message.

**Fix.** The project reads the twelve attributes that decoding needs, and the binary encoding; see [the design](../design/closed-decoders.md). A schema that does not compile halts the source with the cause, also with `"skip"`.

**Cost.** A source with `"skip"` now halts where it lost messages.

**Test.** `AvroSchemaNeedsOnlyWhatDecodingUses`, `AvroReferencesMayDefineOneTypeTwice`, `UncompilableSchemaIsNotSkipped`, `AvroEqualsItsLibrary`, `test_fault_of_a_schema_is_never_skipped`.
