# CRASH-274: a migrated quantifier over a long list made its message invalid

**Found by** a model tester of the Kafka mapping, in the unreleased fix of [R39](R39-migrated-condition-skips-message.md#computed-nulls).

**Symptom.** A property of a mapping of 0.2.1 had `any(i IN value.items WHERE i.a > 1)`. A message with 2,000 items, of which only the last had `a`, exceeded the step limit in a preview. 0.3.0 accepted 10,000. The same text as a `when` failed too.

**Cause.** For each element without the field, the presence test searched the list for one with it.

**Fix.** The test searches once for each field, and binds the results outside the iteration of its variable. In a `when`, that holds for every quantifier, list comprehension and `reduce`.
The search then reaches elements that a guard skips, such as `"N/A"`, so a presence test takes a path that cannot be read as absent. Before, such an element could make a valid message invalid.

**Cost.** A migrated text has one more quantifier. With 1,477 random conditions and 40 messages, this change altered no result.

**Test.** `QuantifierOverALongListStaysWithinTheStepLimit`, `CompoundConditionOverALongListStaysWithinTheStepLimit` and `SearchForAFieldIgnoresGuardedElements`.

**Open.** In a compound condition, a path with a computed key, such as `i[toLower(value.field)]`, is still searched for each element: the computation may fail outside its guard, or read an inner variable.
`test_computed_key_takes_a_long_list` in `tests/known_bugs/test_kafka_mapping.py` shows it.
