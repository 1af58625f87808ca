# R12: ambiguous keys and times of a mapping were stored

**Found by.** The record in `design/input-rules-test.md`.

**Symptom.** `202701060930` became a time in 1976. An Avro string key without a prefix became text with one more character, so a delete removed nothing.

**Cause.** Both inputs have two valid readings, and the mapping took one.

**Fix.** Exactly those inputs halt the source, also with `"skip"`: milliseconds whose digits are a date and time, by the rule of `import`, and an undeclared key whose first byte is its Avro length.
A duration states the unit, and `key_format` the format.

**Options.** Requiring `key_format` and a unit in every definition would refuse most definitions of 0.3.0, and would not protect stored ones.

**Cost.** Some right inputs halt until they are declared: an undeclared UUID key in capitals that starts with `F`, and some times from 1973 to 1982 in milliseconds.

**Test.** `KeyThatIsAlsoAnAvroStringNeedsItsFormat`, `DigitsOfADateAndTimeAreNoMilliseconds`.
