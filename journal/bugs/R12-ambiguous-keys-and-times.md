# R12: ambiguous keys and times of a mapping were stored

**Found by.** The record in `design/input-rules-test.md`.

**Symptom.** `202701060930` became a time in 1976. An Avro string key without a prefix became text with one more character, so a delete removed nothing.

**Cause.** Both inputs have two valid readings, and the mapping took one.

**Open.** The rules stay those of 0.3.0: an undeclared key is text, and a number is milliseconds.

**Failed attempt.** Halting at exactly the inputs with two readings stopped correct topics: one uppercase UUID key in 16 starts with `F`, the length of the other 35 bytes in Avro,
and dates of birth from 1973 to 1982 can spell a date and time. It was reverted.

**Proof.** Each such message has the bytes of a correct one under the same definition, so a consumer that refuses one refuses both.

**Options.** Requiring `key_format` and a unit in every definition would refuse most definitions of 0.3.0, and would not protect stored ones. A producer of bare Avro strings would still pass as `text`.

**Test.** `KeysAndTimesAreReadByTheirRuleAlone`. `tests/known_bugs/test_kafka_mapping.py` has both open cases.
