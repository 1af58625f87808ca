# SEC-8: a `read` token read deleted values in the quarantine

**Found by.** A model reader of the project's records.

**Symptom.** A value that the graph had deleted stayed readable in a quarantined message.

**Cause.** The quarantine is never erased, and its route needs only `read`.

**Fix.** Without `admin`, the route gives only each message's partition, offset and size.

**Open.** A message stays on disk until the quarantine is cleared. An invalid message has no defined events, so nothing tells a value that the graph has deleted from an equal one that it still
lacks: `{"customer": 1, "name": "Ada"}` may describe the deleted node, or one of a label that a later mapping adds. The status lists the quarantine as a problem until it is cleared, and
`"on_invalid": "halt"` stores no message.

**Failed attempt.** A build erased each message's value, key and cause after a third of `erasure_delay_ms`. The expected failure in `tests/known_bugs/test_kafka.py` then passed. But an event that preceded its schema change by longer than that
was never applied, and the source counted as fresh without it (LOSS-28). That exchanges a copy that only `admin` can read for lost data. Reading the value from the topic instead fails in the same way once the broker deletes it.

**Test.** `test_only_an_admin_reads_the_values_of_invalid_messages`.

**Cost.** A program that reads the messages needs an `admin` token.

**Closed.** A source now [halts at a message that it cannot apply](../design/kafka-halts.md), and stores no value of a message.
