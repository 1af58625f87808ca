# LOSS-28: fresh results lacked an event that preceded its schema change

**Found by.** A model reader of the project's records.

**Symptom.** Such an event was quarantined. After the schema change, the source counted as fresh without it.
Above 1 MiB, its copy was cut.

**Cause.** A message is judged once, and freshness ignored the quarantine.

**Fix.** The consumer checks its quarantine against each new schema and mapping. While a message there is
valid, the source names it, and its age is unknown. JSON above 1 MiB halts the source instead of being cut.

**Second fix.** A source without a mapping applies such a message itself. Each quarantined message records the
offsets of all partitions in the merged order. After the schema change, the reader scans the topic from there to its
positions, and removes from the message what later messages have overwritten (`late_messages.h`). One batch applies
the rest and removes the message from the quarantine. A quarantined message now always keeps its key and timestamp;
without them, a mapping that was added later could not find it valid.

**Third fix.** A quarantined delete is followed, in its batch, by the merged later upserts of its element. Before, any such upsert prevented the replay.

**Rejected.** Applying the unchanged message after the schema change would re-create nodes that later messages have
deleted. Halting by default would let one stray message stop a topic, and the documented default is to
continue.

**Failed attempt.** A build halted only at a name that is not in the schema. One misspelled label in 100 messages stopped it after the first, whereas the released documentation
gives that very cause as its example of a message that is passed. Until the schema changes, a misspelled label and an early one are the same bytes.

**Impossible.** A replay after another stream has written. In one history that stream deleted the node of the quarantined upsert, which did not exist; in the other it deleted another absent node.
The node must be absent in the first and present in the second, but the graphs and positions are equal, and the log is trimmed after `retention_ms`. The default is safe
nevertheless: the message is kept, and `max_staleness_ms` fails until an administrator decides.

**Open.** The source only reports the message if another stream has written since (WRONG-49), if the topic has lost a later one, if it has a mapping (the events that
an earlier mapping derived are unknown), or if it cannot compute the remaining effect: a node delete followed by an edge of the
node or by its upsert in another partition (WRONG-59), a delete followed by upserts in several partitions (the order in which they were applied is not stored), or an edge that may have expired between two events. The age changes a heartbeat or two after the schema.

**Test.** `tests/cluster/test_kafka_replay.py`, `GraphEndsAsIfEachMessageWasAppliedInOrder`, `DeleteIsFollowedByTheLaterUpsertsOfOnePartition`,
`test_source_is_not_fresh_while_it_lacks_a_valid_message` and
`test_well_formed_message_is_never_cut`.

**Cost.** `max_staleness_ms` fails during the scan, or until such a quarantine is cleared. Quarantine records have
format version 3. A node delete that follows a quarantined message waits for its acceptance.

**Closed.** A source now [halts at a message that it cannot apply](../design/kafka-halts.md), and stores no value of a message.
