# LOSS-19: a mapping skipped every message and looked healthy

**Found by.** A model reader of the project's records. A model tester of the connectors found the comparisons.

**Symptom.** After a renamed field, 10 of 5,000 messages were applied. `value.amount > 100` skipped every
`"500"`.

**Cause.** A null condition counted as false, and a comparison of different types is null or false.

**Fix.** Each comparison of a mapping checks its operands' types. A message that matches no entry is invalid
if a condition was null and read a missing field.

**Impossible.** A condition such as `value.field IS NOT NULL` declares the field optional. A producer that has renamed it
sends the same messages as one that omits it and has added another field, which the mapping asks to skip.
The guard is also the only way to declare an optional field, so any halt or report would apply to correct mappings and leave them no remedy.

**Test.** `ConditionSkipsOnlyWhatItRulesOut`. `tests/known_bugs/test_kafka.py` has the open case.

**Cost.** A topic with messages that lack a tested field needs a guard in `when`.

**Now.** [Reading an absent field is an error](../design/mapping-absent-fields.md), also under `IS NOT NULL`. Only a field that the mapping marks as optional can be renamed unnoticed; each entry has a match counter.
