# CRASH-274: a migrated quantifier over a long list made its message invalid

**Found by** a model tester of the Kafka mapping, in the unreleased fix of [R39](R39-migrated-condition-skips-message.md#computed-nulls).

**Symptom.** A property of a mapping of 0.2.1 had `any(i IN value.items WHERE i.a > 1)`. A message with 2,000 items, of which only the last had `a`, exceeded the step limit in a preview. 0.3.0 accepted 10,000. The same text as a `when` failed too.

**Cause.** For each element without the field, the presence test searched the list for one with it.

**Fix.** The test searches once for each field, and binds the results outside the iteration.

**Cost.** A migrated text has one more quantifier.

**Open.** A `when` with a list comprehension, or with a quantifier that is nested or has `AND`, `OR`, `CASE` or `coalesce`, still searches for each element. An earlier search could fail at an element that a guard skips; no fix was tried.
`test_compound_condition_takes_a_long_list` in `tests/known_bugs/test_kafka_mapping.py` shows it.

**Test.** `QuantifierOverALongListStaysWithinTheStepLimit`.
