# WRONG-59: a replayed node delete ignored timestamps (never released)

**Found by.** A model tester of the Kafka source. The third fix of LOSS-28 caused it.

**Symptom.** A node delete was quarantined, and another partition then delivered an upsert of the node with an earlier timestamp. After the schema change the node existed, and the source reported nothing.

**Cause.** The replay orders messages by their merge offsets alone, and the order verifier never sees a quarantined delete.

**Fix.** An upsert of the node in another partition than the delete's is a conflict. The source stays `retrying` and names the message.

**Test.** `NodeDeleteConflictsWithAnUpsertOfAnotherPartition`.

**Cost.** Such a message must be sent again, even if the upsert has the later timestamp.
