# WRONG-112: Debezium's placeholder was dropped from other topics

**Found by.** A model tester of the clients.

**Symptom.** In a plain JSON topic, the text `__debezium_unavailable_value` left a property unchanged, and halted the source as an id.

**Cause.** Every read of every source tested for it.

**Fix.** The definition decides: `"debezium"`, or by default whether the mapping reads a field named `before` or `after`. A source name of 0.3.0 has it set, so it keeps its protection until a `PUT` clears it.

**Options.** Testing each message for Debezium's envelope would miss flattened records, which have the bytes of plain ones, and would let a message choose its own rule.

**Cost.** A new source of flattened records must set `"debezium": true`, and one of a plain topic with that text `false`. Without the field it halts there (LOSS-110).

**Lead.** A `ZonedTimestamp` stays text. A timestamp property takes that text, and converting it would change stored ids and lose its offset, so the manual was corrected.

**Test.** `PlaceholderIsPlainTextOutsideDebezium`, `tests/upgrade/test_mapping_steps.py`.
