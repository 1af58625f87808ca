# WRONG-132: the length of Avro's root "bytes" became part of the value

**Found by.** A model tester of this release's decoder fixes. Release 0.3.0 does not have it.

**Symptom.** The decimal 4711 of Confluent's Python serializer 2.6.0 became the id 266855.

**Cause.** The fix of LOSS-95 assumed that no serializer writes the length. That one does, as the specification says.

**Fix.** `avro_bytes_length` decides. Without it, data that starts with its own length halts the source, and other data has no length. With `legacy_ids`, the default needs the length, as in 0.3.0.

**Options.** Requiring the field for each such schema would refuse messages that have one reading. Removing a length where it fits is LOSS-95.

**Cost.** A new source halts once: at the first message of a producer that writes the length, or at about one in 256 random keys of one that omits it.

**Test.** `AmbiguousLengthOfAvroBytesNeedsARule`, `test_restored_source_keeps_its_value_rules`.
