# WRONG-92: Debezium's placeholders of arrays and maps overwrote stored values

**Found by.** A model tester of the Kafka source.

**Symptom.** After an update of another column, `size(after.merchant_ids)` was 28 for 600, and an `hstore` held the placeholder.

**Cause.** Only the forms for text and bytes were known, and only the end of a path was tested.

**Fix.** Every form of `UnchangedToastedPlaceholder` in Debezium 3.7 is known, also in hexadecimal and as dates, and each step of a path is tested. The projection of a nested map keeps the placeholder's key.

**Open.** For the other array types and `varbit`, Debezium sends a null, with the same bytes as for a real null. No consumer can tell them apart; they need `REPLICA IDENTITY FULL`.

**Proof.** Without it, `before` has at most the key. An update of another column beside a large unchanged array, and the same update that also sets the array to null, thus give one message, after the same earlier messages.
Keeping the property is wrong for the second, and removing it for the first. A halt would also stop at each update of a row whose array is null.

**Cost.** One more name to compare for each nested object that a mapping reads.

**Test.** `EveryFormOfThePlaceholderEndsARead`. `tests/known_bugs/test_kafka_mapping.py` has the open case.
