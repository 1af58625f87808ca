# LOSS-28: fresh results lacked an event that preceded its schema change

**Found by.** A model reader of the project's records.

**Symptom.** Such an event was quarantined. After the schema change, the source counted as fresh without it.
Above 1 MiB, its copy was cut.

**Cause.** A message is judged once, and freshness ignored the quarantine.

**Fix.** The consumer checks its quarantine against each new schema and mapping. While a message there is
valid, the source names it, and its age is unknown. JSON above 1 MiB halts the source instead of being cut.

**Rejected.** Applying the message after the schema change would re-create nodes that later messages have
deleted. Halting by default would let one stray message stop a topic, and the documented default is to
continue.

**Open.** The operator still has to send the events again. The age changes a heartbeat or two after the
schema, not in the same epoch.

**Test.** `test_source_is_not_fresh_while_it_lacks_a_valid_message` and
`test_well_formed_message_is_never_cut`.

**Cost.** `max_staleness_ms` fails until such a quarantine is cleared.
