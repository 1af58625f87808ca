# LOSS-30: tombstones and truncations were skipped silently

**Found by.** A model reader of the project's records.

**Symptom.** The Debezium example skipped a table's truncation. Without a mapping, a tombstone is skipped.
`allow_compaction` loses merged updates unless four conditions hold.

**Fix.** The example maps a truncation to a delete without a key, so it is quarantined and reported.

**Second fix.** A source saves an anomaly, which is among the `problems` until it is cleared, for a tombstone that
follows no delete with its key, and for a partial upsert behind a message that compaction has removed.

Each kind of anomaly has its own quota of 100; at first, unproven orders could use up that of these reports.

**Impossible.** Applying them: without a mapping, a key names no element, and compacted messages are gone. Nor can the source tell when to stop:

| What it reads | History 1 | History 2 |
| --- | --- | --- |
| An upsert, then a tombstone with its key | The producer means to delete the node. | It only frees the topic's space, and relies on the documented skip. |
| A removed offset, then an upsert without `score` | The removed upsert set `score`. | The node never had a `score`, so each upsert carried all its properties, as `allow_compaction` requires. |

**Failed attempt.** A build halted the source at both findings. In each second history, which the released documentation allows, it applied 1 and 0 of 100 nodes; the default applies all.
Only a `start` past each single message would continue it. Quarantining has the same end, since 10 such messages in a row halt a source. The safe choices exist: a mapping
can turn tombstones into deletes, and without `allow_compaction`, the default, a source halts at a removed message. `tests/known_bugs/test_kafka.py` has both open cases.

**Test.** `DebeziumExampleRefusesATruncation`. `test_tombstone_without_a_delete_is_reported` and
`test_partial_upsert_behind_a_compacted_message_is_reported`.

**Cost.** A source with `allow_compaction` also reads gaps twice, up to the first removed message. A tombstone is
reported needlessly if another consumer read its delete.

**Closed.** A source now [halts at a message that it cannot apply](../design/kafka-halts.md), and stores no value of a message.
