# LOSS-62: a replayed upsert re-created an expired edge without its other properties

**Found by.** A model tester of the clients and connectors. The replay of LOSS-28 caused it; no release has it.

**Symptom.** A quarantined message extended an edge's lifetime. The edge expired before the schema change, so the replay created it with `amount` null, and the source was fresh.

**Cause.** `LateMessages` considered an expiry only between the late event and a later one, not between an earlier one and the replay.

**Fix.** An upsert of an edge with a TTL is replayed only if it sets every declared property, or a later message deletes the edge. Otherwise the source names the message,
also if a later upsert overwrites all of its properties.

**Rejected.** Refusing only after an expiry: the edge's former timestamp is in neither the message nor, once it has expired, the graph.

**Cost.** Such a message must be sent again even if its edge has not expired.

**Test.** `test_partial_upsert_of_an_edge_with_a_ttl_is_not_replayed`.
