# LOSS-30: tombstones and truncations were skipped silently

**Found by.** A model reader of the project's records.

**Symptom.** The Debezium example skipped a table's truncation. Without a mapping, a tombstone is skipped.
`allow_compaction` loses merged updates unless four conditions hold.

**Fix.** The example maps a truncation to a delete without a key, so it is quarantined and reported.

**Second fix.** A source saves an anomaly, which is among the `problems` until it is cleared, for a tombstone that
follows no delete with its key, and for a partial upsert behind a message that compaction has removed.

Each kind of anomaly has its own quota of 100; at first, unproven orders could use up that of these reports.

**Impossible.** Applying them. Without a mapping, a key names no element, and compacted messages are gone.
`tests/known_bugs/test_kafka.py` has the open case.

**Test.** `DebeziumExampleRefusesATruncation`. `test_tombstone_without_a_delete_is_reported` and
`test_partial_upsert_behind_a_compacted_message_is_reported`.

**Cost.** A source with `allow_compaction` also reads gaps twice, up to the first removed message. A tombstone is
reported needlessly if another consumer read its delete.
