# LOSS-95: keys of the Avro schema "bytes" were invalid or cut

**Found by.** A model tester of the Kafka source.

**Symptom.** Of 256 keys of 16 bytes, 255 were invalid, and one lost its first byte.

**Cause.** Confluent's Java and Python serializers write that schema without Avro's length.

**Fix.** If the root type is `bytes`, the rest of the message is the value.

**Options.** Accepting a length where it fits would be a guess: that is how the one key lost its byte.

**Cost.** Data that is also valid with a length needs `avro_bytes_length` (WRONG-132). A source with `legacy_ids` still needs the length, and halts without it.

**Test.** `AvroBytesAtTheRootHaveNoLength`.
