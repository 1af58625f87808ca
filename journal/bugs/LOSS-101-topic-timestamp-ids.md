# LOSS-101: a topic's timestamps were cut to milliseconds before they became ids

**Found by.** A model reader of the fix of LOSS-91.

**Symptom.** `2026-03-01T10:15:00.250800Z` gave the id of `2026-03-01T10:15:00.250Z`, so two elements became one.

**Cause.** The decoders divided by the unit before the use was known.

**Fix.** A decoded time carries its digits below a millisecond in the bits of its offset, which is always zero. Its text has the fewest of 3, 6 and 9 fractional digits that hold it, as in `import`.

**Open.** A source with `legacy_ids` still cuts them. The exact id would duplicate an element that 0.3.0 has stored, and a halt would stop at nearly every message of a topic in microseconds.

**Proof.** Let the graph have the id `…00.250Z`, and let the next message have the time `…00.250800Z`. If 0.3.0 made that id from the same time, the message updates the element; if from `…00.250100Z`, it is another element.
0.3.0 stored the same bytes in both cases, and the topic may have deleted the earlier message. So the cut id is wrong in the second case and the exact id in the first. A halt is never wrong, but applies to each ordinary update of the first case.

**Cost.** One bit test wherever a time's zone is read. In a new source, a `string` property of such a time has more digits.

**Test.** `TimestampKeepsAllItsDigitsAsText`, `TimestampsKeepTheirDigitsBelowAMillisecond`, `tests/upgrade/test_mapping_steps.py`. `tests/known_bugs/test_kafka_mapping.py` has the open case.
