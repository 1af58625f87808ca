# R39: a migrated condition skipped a message that lacks its field

**Found by.** The record in `design/mapping-absent-fields.md`.

**Symptom.** After a producer renamed the field of a `when`, a mapping of 0.2.1 skipped every message. Release 0.2.1 itself reported them.

**Cause.** The migration makes each read of a condition optional.

**Fix.** If no entry matches, each migrated condition's presence test is evaluated. The message is invalid if an absent field made a condition null, as in 0.2.1.
A field that some element of a list has is present; testing each element halted at 4 of the 9,421 recorded results that 0.2.1 accepted.

**Open.** The migrated text cannot express this rule, so it ends with the `PUT` or the `restore` of that text, whose `optional` reads are to be reviewed. A property of a renamed field stays unchanged, as in 0.2.1.
The rare differences in computed nulls remain; no fix for them was tried.

**Cost.** One more evaluation of each condition for a message that matches no entry.

**Test.** `MessageThatLacksATestedFieldMustMatchAnEntry`; `GivesTheRecordedEventsOfTheLegacyLanguage` shows that valid messages of 0.2.1 stay valid. `tests/known_bugs/test_kafka_mapping.py` has an open case.
