# WRONG-93: a nested Protobuf message was decoded as its sibling

**Found by.** Model testers of the Kafka source and of the faults of public reports.

**Symptom.** A `Refund` after a `map<>` field was stored with the fields of an `Authorization`.

**Cause.** The index counted the entry type that libprotobuf's parser generates for a map.

**Fix.** For a text, the index counts the declared messages, including those with `option map_entry`. For a descriptor it counts all, as Confluent's Python serializer does.

**Options.** Maven Central does not serve Confluent's Java serializer, so it was not run. Four versions of its `ProtobufSchema.toMessageIndexes` were read: each counts the messages of the parsed text.
The newest skips declared entries when it normalizes a schema.

**Cost.** The Python serializer counts the entry types for a text too, so the source must now say which applies (WRONG-130). That includes a source with `legacy_ids`, which at first kept the counting of 0.3.0.
An existing source of a Python producer therefore halts once if a message has two readings, from [cluster version 5](CRASH-271-protobuf-halt-during-an-upgrade.md) on. Other messages are read without it.

**Test.** `ProtobufIndexesCountTheDeclaredMessages`, `ProtobufEqualsItsLibrary`, `test_legacy_source_halts_at_ambiguous_indexes`.
