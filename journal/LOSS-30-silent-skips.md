# LOSS-30: tombstones and truncations were skipped silently (partly open)

**Found by.** A model reader of the project's records.

**Symptom.** The Debezium example skipped a table's truncation. Without a mapping, a tombstone is skipped.
`allow_compaction` loses merged updates unless four conditions hold.

**Fix.** The example maps a truncation to a delete without a key, so it is quarantined and reported.

**Open.** Without a mapping, a key has no meaning, and a tombstone rightly follows a `delete_node` on a
compacted topic; only the metric `tombstones_total` counts them. Compacted messages are gone, so nothing can
show what they held.

**Test.** `DebeziumExampleRefusesATruncation`. `tests/known_bugs/test_kafka.py` has the open cases.

**Cost.** None.
