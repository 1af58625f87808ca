# LOSS-49: a renamed field disabled one entry of a mapping silently

**Found by.** A model tester of the fix of LOSS-19, as a lead.

**Symptom.** After a renaming, one entry's `when` was null for every message. Another entry matched, so nothing reported it.

**Cause.** Only a message that matches no entry is invalid.

**Fix.** The source saves an anomaly once a missing field has made a condition null 200 times in a row.

**Impossible.** With the entries `A` and `B when value.flag`, two producers send `{"id": 1, "renamed": true}`. The first has renamed `flag`, and needs both events. The second
omits an optional `flag` and has added a field; the released documentation promises it only the event of `A`. The bytes and the mapping are equal, for any number of messages.

**Failed attempt.** A build made each such message invalid. On a topic in which every fifth message has the optional field, it quarantined 80 of 100 valid messages, and the age stayed
unknown. A threshold only moves that failure to rarer fields, and loses the messages before it.

**Test.** `test_renamed_field_of_one_entry_is_reported`. `tests/known_bugs/test_kafka.py` has the open case.

**Cost.** An unguarded field that few messages have is reported too. The skipped events are not applied later.

**Closed.** [Reading an absent field is an error](../design/mapping-absent-fields.md), a failed conversion fails at once, and every null removes the property. The tracking of nulls is deleted.
