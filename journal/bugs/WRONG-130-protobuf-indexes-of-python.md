# WRONG-130: a nested Protobuf message of the Python serializer was decoded as its sibling

**Found by.** A model tester of this release's decoder fixes. Release 0.3.0 does not have it.

**Symptom.** With a registered `.proto` text and `use.latest.version`, a `Payment` after a `map<>` field was stored with the fields of a `Refund`.

**Cause.** The fix of WRONG-93 inferred the producer's counting from the schema's form. Confluent's Python serializer counts a map's entry type however the schema was registered.

**Fix.** `protobuf_counts_maps` decides. Without it, the decoder resolves the indexes both ways, and halts if they select two different messages; a map's entry type is no message.

**Options.** Choosing the type that parses would be a guess, since siblings often have the same wire types. Requiring the field for each such schema would halt sources whose messages have one reading.

**Cost.** A source halts once at such a message. The unreleased record of a name's value rules has two more bytes, with WRONG-132.

**Test.** `AmbiguousProtobufIndexesNeedARule`, `test_restored_source_keeps_its_value_rules`.
